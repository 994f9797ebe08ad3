package com.rivanne.node.matching;

import static com.rivanne.node.matching.MatchingRoleTest.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.OpenCounts;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.node.sealing.SealableShard;
import com.rivanne.node.sealing.Sealer;
import com.rivanne.node.sealing.SettlementMessage;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StaleCutTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost matchingHost = simulator.startNode(0, 1);
  private final SimulatedHost ledgerHost = simulator.startNode(2, 1);
  private final Replica replica = new ScriptedReplica(matchingHost);
  private final ShardEpochs epochs = new ShardEpochs();
  private final List<DaySchedule> proposedSchedules = new ArrayList<>();
  private final List<Long> proposedCountIds = new ArrayList<>();
  private final List<SettlementMessage> replies = new ArrayList<>();
  private final Cut lostLeaderCut =
      new Cut(6, 5, false, new DaySchedule(1, 105, 0), 7, VenueState.INITIAL, null);
  private final Cut recoveredLeaderCut =
      new Cut(6, 4, false, DaySchedule.NONE, 1_000_001, VenueState.INITIAL, null);

  @BeforeEach
  void startFencedShard() {
    epochs.sealEpochs(5, 0);
    epochs.raiseMinLedgerTerm(1_000_000);
    matchingHost
        .getEventLoop(0)
        .execute(
            () ->
                new Sealer(matchingHost, 0, CLUSTER, CLUSTER.getNode(0))
                    .addShard(new RecordingShard()));
    simulator.runFor(Duration.ofMillis(100));
  }

  @Test
  void shouldTellTheFenceOnlyUntilARecoveredLedgerHasSentACut() {
    sendOnNewConnection(lostLeaderCut);
    assertThat(replies).containsOnlyOnce(new SettlementMessage.CutRefusal(1_000_000));

    sendOnNewConnection(recoveredLeaderCut);
    replies.clear();
    sendOnNewConnection(lostLeaderCut);

    assertThat(replies).isNotEmpty().noneMatch(SettlementMessage.CutRefusal.class::isInstance);
  }

  @Test
  void shouldIgnoreDayCloseInADelayedCutOfASupersededLedgerLeader() {
    sendOnNewConnection(recoveredLeaderCut);
    sendOnNewConnection(lostLeaderCut);

    assertThat(proposedSchedules).containsOnly(DaySchedule.NONE);
  }

  @Test
  void shouldProposeACountAgainWhileTheLedgerRepeatsItAndTheShardHasNoReport() {
    var counts = new OpenCounts(List.of(CreditCount.createFirst(9)));
    Cut cut = new Cut(6, 4, false, DaySchedule.NONE, 1_000_001, VenueState.INITIAL, counts);

    for (int repeat = 0; repeat < 15; repeat++) {
      sendOnNewConnection(cut);
    }

    assertThat(proposedCountIds).containsExactly(9L, 9L);
  }

  private void sendOnNewConnection(Cut cut) {
    var loop = ledgerHost.getEventLoop(0);
    var endpoint = CLUSTER.getEndpoint(0, 0, ServiceId.SETTLEMENT);
    loop.execute(
        () ->
            cut.send(
                loop.connect(
                    endpoint, (_, frame) -> replies.add(SettlementMessage.readFrom(frame)))));
    simulator.runFor(Duration.ofMillis(100));
  }

  private final class RecordingShard implements SealableShard {
    @Override
    public Replica getReplica() {
      return replica;
    }

    @Override
    public ShardEpochs getEpochs() {
      return epochs;
    }

    @Override
    public boolean proposeCreditCount(CreditCount count) {
      return proposedCountIds.add(count.id());
    }

    @Override
    public boolean proposeSeal(long throughEpoch, long settledEpoch, DaySchedule schedule) {
      proposedSchedules.add(schedule);
      return true;
    }
  }
}
