package com.rivanne.operator.feed;

import static com.rivanne.clustertestkit.ScriptedCluster.encodeGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.ClusterHistory;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EpochFeedTest {
  private static final long HISTORY_ID = 77;
  private static final Duration MAX_WAIT = Duration.ofSeconds(20);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final ClusterHistory history =
      new ClusterHistory(
          new OperatorSession(() -> cluster.config, cluster.clientLoop), ScriptedCluster.TIMEOUT);
  private ClientAccess access = new ClientAccess(0, false, 0, HISTORY_ID);
  private final EpochFeed feed =
      new EpochFeed(history, () -> CompletableFuture.completedFuture(access));

  @Test
  void shouldCompleteTheEpochInWhichAPageEnds() {
    List<byte[]> groups =
        List.of(encodeGroup(1, 5, 0, -2), encodeGroup(2, -3, 0, 1), encodeGroup(3, -2, 0, 1));
    cluster.addEpoch(3, List.of(), groups);
    cluster.addEpoch(4, List.of(), groups);

    FeedBatch batch = cluster.awaitResult(startRead(1));

    assertThat(batch.epochs()).map(FeedEpoch::epoch).containsExactly(1L, 2L, 3L);
    assertThat(batch.epochs().getFirst().rowChunks()).isEmpty();
    assertThat(batch.epochs().getLast().rowChunks()).containsExactlyElementsOf(groups);
    assertThat(batch.nextEpoch()).isEqualTo(4);
  }

  @Test
  void shouldBoundABatchOfEmptyEpochs() {
    cluster.settledEpoch = 1_000_000;

    assertThat(cluster.awaitResult(startRead(1)).epochs()).hasSize(EpochFeed.MAX_BATCH_EPOCHS);
  }

  @Test
  void shouldWaitForAnEpochAndThenReturnNone() {
    CompletableFuture<FeedBatch> next = startRead(11);
    CompletableFuture<FeedBatch> later = startRead(12);
    cluster.simulator.runFor(MAX_WAIT.dividedBy(2));
    assertThat(next).isNotDone();

    cluster.settledEpoch = 11;

    assertThat(cluster.awaitResult(next).epochs()).map(FeedEpoch::epoch).containsExactly(11L);
    assertThat(later).isNotDone();
    assertThat(cluster.awaitResult(later)).isEqualTo(new FeedBatch(HISTORY_ID, List.of(), 12, 11));
  }

  @Test
  void shouldEndOnlyTheWaitThatIsCancelled() {
    var query = new EpochFeed.Query(HISTORY_ID, 11, Long.MAX_VALUE, FirmSet.of(1));
    CompletableFuture<Void> cancellation = new CompletableFuture<>();
    var cancelled = feed.awaitEpoch(query, MAX_WAIT, cancellation);
    var other = feed.awaitEpoch(query, MAX_WAIT);
    cluster.simulator.runFor(MAX_WAIT.dividedBy(4));

    cancellation.complete(null);
    cluster.simulator.runFor(MAX_WAIT.dividedBy(4));

    assertThat(cancelled).isCompletedExceptionally();
    assertThat(other).isNotDone();
  }

  @Test
  void shouldReadTheSymbolOfAnInstrumentThatWasAddedMeanwhile() {
    cluster.addEpoch(1, List.of(), List.of(encodeGroup(1, 5, 1, -2)));
    cluster.awaitResult(startRead(1));
    cluster.additions = new Listing(0, List.of(new InstrumentConfig(2, "NEW", 1, 0)));
    cluster.addEpoch(2, List.of(), List.of(encodeGroup(1, 5, 2, -2)));

    cluster.awaitResult(startRead(2));

    assertThat(history.getAssetName(2)).isEqualTo("NEW");
  }

  @Test
  void shouldRefuseEpochsThatWereReadAcrossAClosureOrAChangeOfHistory() {
    CompletableFuture<FeedBatch> first = startRead(1);
    ClientAccess open = access;
    access = open.createClosure();
    assertThatThrownBy(() -> cluster.awaitResult(first)).hasMessageContaining("closed to clients");

    access = open;
    CompletableFuture<FeedBatch> second = startRead(1);
    access = open.createClosure().createReopening(1, 78);
    assertThatThrownBy(() -> cluster.awaitResult(second))
        .hasCauseInstanceOf(HistoryChangedException.class)
        .hasMessageContaining("78, not 77");
  }

  private CompletableFuture<FeedBatch> startRead(long firstEpoch) {
    var query =
        new EpochFeed.Query(HISTORY_ID, firstEpoch, Long.MAX_VALUE, ClusterConfig.ALL_FIRMS);
    return feed.awaitEpoch(query, MAX_WAIT)
        .thenCompose(position -> feed.readBatch(query, position, cluster.clientLoop));
  }
}
