package com.rivanne.node.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.SettledEpochRequest;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.protocol.FirmSet;
import org.junit.jupiter.api.Test;

class NetsServiceTest {
  private final SettlementCluster cluster = new SettlementCluster(1);
  private final int leaderId = cluster.awaitLeader(SettlementCluster.LEDGER_NODES);
  private final int followerId = (leaderId + 1) % SettlementCluster.LEDGER_NODES.size();

  @Test
  void shouldAnswerLongPollOnceEpochSettles() {
    long epoch = cluster.getSettledEpoch() + 5;

    NetsPage page = (NetsPage) cluster.awaitResponse(followerId, createRequest(1, epoch, 10_000));

    assertThat(page.slices()).extracting(EpochSlice::epoch).containsExactly(epoch);
    assertThat(page.next()).isEqualTo(NetsPosition.atStartOf(epoch + 1));
  }

  @Test
  void shouldKeepPositionWhenLongPollTimesOut() {
    NetsPage page = (NetsPage) cluster.awaitResponse(followerId, createRequest(1, 1000, 200));

    assertThat(page.slices()).isEmpty();
    assertThat(page.next()).isEqualTo(NetsPosition.atStartOf(1000));
  }

  @Test
  void shouldNotAnswerReplacedRequest() {
    long epoch = cluster.getSettledEpoch() + 5;

    LedgerMessage response =
        cluster.awaitResponse(
            followerId, createRequest(1, epoch, 100), createRequest(2, epoch + 5, 10_000));

    assertThat(response.requestId()).isEqualTo(2);
  }

  @Test
  void shouldConfirmSettledEpochOnlyOnLeader() {
    long settledEpoch = cluster.getSettledEpoch();

    SettledEpochResponse leaderResponse = readSettledEpoch(leaderId);
    SettledEpochResponse followerResponse = readSettledEpoch(followerId);

    assertThat(leaderResponse.confirmed()).isTrue();
    assertThat(leaderResponse.settledEpoch()).isGreaterThanOrEqualTo(settledEpoch);
    assertThat(followerResponse.confirmed()).isFalse();
    assertThat(followerResponse.leaderId()).isEqualTo(leaderId);
  }

  @Test
  void shouldNotConfirmSettledEpochOnCutOffLeader() {
    SettlementCluster.LEDGER_NODES.forEach(
        nodeId -> cluster.simulator.getNetwork().partitionHosts(leaderId, nodeId));

    assertThat(readSettledEpoch(leaderId).confirmed()).isFalse();
  }

  private SettledEpochResponse readSettledEpoch(int nodeId) {
    return (SettledEpochResponse) cluster.awaitResponse(nodeId, new SettledEpochRequest(1));
  }

  private static NetsRequest createRequest(long requestId, long epoch, int maxWaitMs) {
    FirmSet firms = FirmSet.ofRange(1, FillingShard.Fill.FIRM_COUNT);
    NetsPosition from = NetsPosition.atStartOf(epoch);
    return new NetsRequest(requestId, from, Long.MAX_VALUE, firms, 1 << 20, maxWaitMs, false);
  }
}
