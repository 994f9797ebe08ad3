package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientCredential;
import com.rivanne.client.ClientException;
import com.rivanne.client.ClientOptions;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.ReportListener;
import com.rivanne.client.RivanneClient;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.SessionError;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ForeignCursorTest extends UpFixture {
  private static final FirmSet FIRMS = FirmSet.of(1);
  private static final Set<ReportTopic> TOPICS = Set.of(ReportTopic.values());

  @Test
  void shouldRefuseCursorOfAnotherClusterThatThisOneHasPassed() throws Exception {
    CompletableFuture<ReportCursor> foreignCursor = new CompletableFuture<>();
    try (RivanneClient client = startCluster("first")) {
      client.subscribe(FIRMS, TOPICS, ReportCursor.OLDEST, createListener(foreignCursor)).get();
      foreignCursor.get();
    }
    commands.runInProcess("down").assertSuccess();

    try (RivanneClient client = startCluster("second")) {
      CompletableFuture<ReportCursor> nextCursor = new CompletableFuture<>();
      var _ = client.subscribe(FIRMS, TOPICS, foreignCursor.get(), createListener(nextCursor));

      assertThatThrownBy(() -> CompletableFuture.anyOf(nextCursor, client.getTermination()).get())
          .cause()
          .hasMessageContaining("another cluster")
          .isInstanceOfSatisfying(
              ClientException.class,
              failure ->
                  assertThat(failure.getSessionErrorCode())
                      .isEqualTo(SessionError.Code.INVALID_CURSOR));
    }
  }

  private RivanneClient startCluster(String name) throws Exception {
    commands = new Commands(directory.resolve(name));
    commands.runInProcess("up --shards 1 --gateways 1 --firms 10").assertSuccess();
    Path file = new ClusterDirectory(commands.clusterDirectory()).getOperatorCredentialFile();
    return RivanneClient.connect(ClientCredential.load(file), ClientOptions.DEFAULT).get();
  }

  private static ReportListener createListener(CompletableFuture<ReportCursor> firstCursor) {
    return new ReportListener() {
      @Override
      public void onEpochSettled(long epoch, ReportCursor cursor) {
        firstCursor.complete(cursor);
      }
    };
  }
}
