package com.rivanne.operator.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.OperatorSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LedgerClientTest {
  private final ScriptedCluster cluster = new ScriptedCluster();
  private final OperatorSession session =
      new OperatorSession(() -> cluster.config, cluster.clientLoop);
  private final LedgerClient ledger = new LedgerClient(session, ScriptedCluster.TIMEOUT);
  private final List<Long> notices = new ArrayList<>();

  @Test
  void shouldWaitForAnEpochLongerThanTheTimeout() {
    CompletableFuture<Void> settled =
        ledger.waitUntilSettled(11, session.getEventLoop(), notices::add);
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.multipliedBy(3));
    assertThat(settled).isNotDone();

    cluster.settledEpoch = 11;
    cluster.awaitResult(settled);

    assertThat(notices).containsExactly(10L);
  }

  @Test
  void shouldNeedNoLeaderForAnEpochThatAReplicaHasApplied() {
    cluster.getNode(ScriptedCluster.LEDGER_NODE_IDS.getLast()).host.killProcess();

    cluster.awaitResult(ledger.waitUntilSettled(10, session.getEventLoop(), notices::add));

    assertThat(notices).isEmpty();
  }
}
