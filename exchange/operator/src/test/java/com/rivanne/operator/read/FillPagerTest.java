package com.rivanne.operator.read;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.FillSelection;
import com.rivanne.clustertestkit.ScriptedCluster;
import com.rivanne.operator.OperatorSession;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FillPagerTest {
  private static final EpochRange ALL_EPOCHS = new EpochRange(1, EpochRange.UNBOUNDED);

  private final ScriptedCluster cluster = new ScriptedCluster();
  private final OperatorSession session =
      new OperatorSession(() -> cluster.config, cluster.clientLoop);
  private final ClusterHistory history = new ClusterHistory(session, ScriptedCluster.TIMEOUT);

  @Test
  void shouldReturnNoFillBeforeAFirstEpochThatHadNotBegun() {
    FillPager first = createPager(FillSelection.ANY);
    cluster.awaitResult(first.seekToRange(new EpochRange(20, EpochRange.UNBOUNDED)));
    cluster.addFill(0, 19, 1, 2, 100, 1);
    cluster.addFill(0, 20, 1, 2, 100, 1);
    cluster.openEpoch = 20;

    FillPager second = createPager(FillSelection.ANY);
    cluster.awaitResult(second.seekToPosition(first.getPosition(), EpochRange.UNBOUNDED));

    assertThat(readEpochs(second)).containsExactly(20L);
  }

  @Test
  void shouldAskOnlyTheShardOfTheSelectedInstrument() {
    cluster.addFill(0, 3, 1, 2, 100, 1);
    cluster.addFill(1, 4, 1, 2, 100, 1);
    FillPager first = createPager(1);
    cluster.awaitResult(first.seekToRange(ALL_EPOCHS));
    assertThat(readEpochs(first)).containsExactly(4L);

    FillPager second = createPager(FillSelection.ANY);
    cluster.awaitResult(second.seekToPosition(first.getPosition(), EpochRange.UNBOUNDED));

    assertThat(readEpochs(second)).containsExactly(3L);
  }

  @Test
  void shouldWaitForASilentReplicaOnlyOnTheFirstPage() {
    cluster.getNode(0).host.pauseProcess();
    cluster.shardLeaderId = 1;
    cluster.awaitResult(createPager(FillSelection.ANY).seekToRange(ALL_EPOCHS));

    var seek = createPager(FillSelection.ANY).seekToRange(ALL_EPOCHS);
    cluster.simulator.runFor(ScriptedCluster.TIMEOUT.dividedBy(8));

    assertThat(seek).isCompleted();
  }

  private FillPager createPager(int instrumentId) {
    return new FillPager(history, new FillSelection(instrumentId, 1, true));
  }

  private List<Long> readEpochs(FillPager pager) {
    List<Long> epochs = new ArrayList<>();
    cluster.awaitResult(pager.readPage(fill -> epochs.add(fill.getEpoch())));
    return epochs;
  }
}
