package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.orchestration.OperatorConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** After a recovery, shard 1 lacks a firm and an instrument whose addition shard 0 has kept. */
class ReopenListingTest extends UpFixture {
  @Test
  void shouldCompleteTheAdditionBeforeTheOperatorRepeatsControls()
      throws IOException, InterruptedException {
    Path instruments =
        Files.writeString(directory.resolve("instruments.csv"), "symbol,tick_size\nAAA,0.01\n");
    commands
        .runInProcess("up --shards 2 --gateways 1 --firms 10 --instruments", instruments)
        .assertSuccess();
    try (var connection =
        OperatorConnection.open(new ClusterDirectory(commands.clusterDirectory()))) {
      var session = connection.getSession();
      long tickSize = session.getConfig().instruments().getFirst().tickSize();
      var listing = new Listing(11, List.of(new InstrumentConfig(1, "BBB", tickSize, 1)));
      new ControlClient(session, 0, Polling.TIMEOUT)
          .submitCommand(new ExtendListing(listing, /* open= */ true))
          .join();
      var ledger = new LedgerClient(session, Polling.TIMEOUT);
      var closure = ledger.updateAccess(null).join().createClosure();
      Polling.waitUntil("the venue is closed", () -> ledger.updateAccess(closure).join().closed());
    }

    assertThat(commands.runInProcess("reopen").assertExitCode(1).stderr())
        .contains("add --confirm");
    commands.runInProcess("instrument band BBB --reference-price 1 --percent 50").assertSuccess();
    commands.runInProcess("reopen --confirm").assertSuccess();

    Path orders = writeOrderFile("11,first,new,BBB,buy,limit,day,1,1,\n");
    assertThat(
            commands
                .runInProcess(
                    "replay --format csv", orders, "--timeout", Polling.TIMEOUT.toSeconds())
                .assertSuccess()
                .stdout())
        .contains("accepted");
  }
}
