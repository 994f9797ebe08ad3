package com.rivanne.node.matching;

import static com.rivanne.node.matching.ExtraStepBudget.MAX_BYTES;
import static com.rivanne.node.matching.ExtraStepBudget.STEP_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.ShardConfig;
import com.rivanne.matching.ShardEntries;
import com.rivanne.node.matching.ExtraStepBudget.Share;
import com.rivanne.protocol.Side;
import com.rivanne.replication.StateMachine;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExtraStepBudgetTest extends MatchingRoleFixture {
  private static final int FILL_COUNT = 120;
  private static final int ORDERS_PER_ENTRY = 400;

  @ParameterizedTest
  @ValueSource(ints = {1, 10})
  void shouldRunMoreStepsOfSweepsInTheIterationsOfABusyLoop(int sweepCount) {
    Follower idle = createSweepingFollower(sweepCount);
    Follower busy = createSweepingFollower(sweepCount);
    var neighbor = new Follower();

    int idleIterationCount = idle.countIterations(() -> {});
    int busyIterationCount =
        busy.countIterations(() -> neighbor.applyRestingOrders(ORDERS_PER_ENTRY));

    assertThat(idleIterationCount)
        .isGreaterThanOrEqualTo(FILL_COUNT / MatchingConfig.SMALL.orderWorkPerStep() / 2);
    assertThat(busyIterationCount).isLessThan(idleIterationCount / 2);
    assertThat(busy.stateMachine.getStateDigest()).isEqualTo(idle.stateMachine.getStateDigest());
  }

  @Test
  void shouldShareTheWorkThatOtherShardsDidDuringAYield() {
    var budget = new ExtraStepBudget();
    Share first = budget.createShare();
    Share second = budget.createShare();
    Share neighbor = budget.createShare();
    neighbor.onEntryApplied(MAX_BYTES);
    assertThat(takeSteps(first)).isZero();

    first.onYield();
    second.onYield();
    neighbor.onEntryApplied(5 * STEP_BYTES);
    assertThat(takeSteps(first) + takeSteps(second)).isEqualTo(5);

    first.onYield();
    neighbor.onEntryApplied(10 * MAX_BYTES);
    assertThat(takeSteps(first)).isEqualTo(MAX_BYTES / STEP_BYTES);
  }

  private static int takeSteps(Share share) {
    share.onEntryOffered();
    int stepCount = 0;
    while (share.tryTakeStep()) {
      stepCount++;
    }
    return stepCount;
  }

  /** Each sweep has its own entry. */
  private Follower createSweepingFollower(int sweepCount) {
    var follower = new Follower();
    follower.applyRestingOrders(FILL_COUNT);
    for (int id = 1; id <= sweepCount; id++) {
      var sweep = new RequestRecord().setStreamPosition(2, id, false);
      sweep
          .getRequest()
          .setFirm(2)
          .setSide(Side.SELL)
          .setPrice(100)
          .setQuantity(FILL_COUNT / sweepCount);
      sweep.getRequest().getClientOrderId().setNumber(id);
      var records = new ByteWriter();
      sweep.writeTo(records);
      follower.appendEntry(ShardEntries.encodeRequests(records, 0, false));
    }
    return follower;
  }

  /** A further shard of the fixture's event loop. */
  private final class Follower {
    private final ScriptedReplica log = new ScriptedReplica(matchingHost);
    private final StateMachine stateMachine;
    private long lastOrderId;

    Follower() {
      log.leading = false;
      stateMachine = role.restoreMachine(log, new MemoryDisk(1).getRoot(), null);
      runOnHost(matchingHost, stateMachine::onDryRunStart);
      appendEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));
      appendEntry(
          ShardEntries.encodeConfigure(
              ShardConfig.forShard(CLUSTER, 0, MatchingConfig.SMALL.limits())));
    }

    void appendEntry(byte[] payload) {
      log.unappliedEntries.add(new ScriptedReplica.Entry(1, payload));
    }

    void applyRestingOrders(int orderCount) {
      long[] ids = LongStream.rangeClosed(lastOrderId + 1, lastOrderId + orderCount).toArray();
      lastOrderId += orderCount;
      appendEntry(ShardEntries.encodeRequests(encodeOrders(1, ids), 0, false));
      countIterations(() -> {});
    }

    /** Applies all entries, and runs {@code otherWork} in each iteration. */
    int countIterations(Runnable otherWork) {
      int iterationCount = 0;
      while (!log.unappliedEntries.isEmpty()) {
        runOnHost(matchingHost, () -> log.applyEntries(stateMachine));
        otherWork.run();
        assertThat(++iterationCount).isLessThan(10_000);
      }
      return iterationCount;
    }
  }
}
