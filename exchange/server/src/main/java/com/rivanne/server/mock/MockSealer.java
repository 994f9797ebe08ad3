package com.rivanne.server.mock;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.codec.ByteReader;
import com.rivanne.node.sealing.SettlementMessage;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.node.sealing.SettlementMessage.DeltaPart;
import com.rivanne.node.sealing.SettlementMessage.DeltaRequest;
import com.rivanne.node.sealing.SettlementMessage.LoopStatus;
import com.rivanne.node.sealing.SettlementMessage.Probe;
import com.rivanne.node.sealing.SettlementMessage.SealReport;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Answers one ledger node as a matching loop would whose shards seal and net in no time. */
final class MockSealer implements ConnectionHandler {
  private final ClusterConfig config;
  private final Map<Integer, RepeatedDelta> deltasByShard;
  private final LedgerProgress progress;
  private long reportedEpoch;

  MockSealer(
      ClusterConfig config, Map<Integer, RepeatedDelta> deltasByShard, LedgerProgress progress) {
    this.config = config;
    this.deltasByShard = deltasByShard;
    this.progress = progress;
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    SettlementMessage message = SettlementMessage.readFrom(frame);
    switch (message) {
      case Cut cut -> handleCut(connection, cut);
      case Probe _ -> sendStatus(connection);
      case DeltaRequest(int shard, long epoch) -> {
        byte[] rows = Objects.requireNonNull(deltasByShard.get(shard)).rows();
        progress.recordRows(rows.length);
        new DeltaPart(shard, epoch, true, rows).send(connection);
      }
      default -> throw message.createUnexpectedException();
    }
  }

  private void sendStatus(Connection connection) {
    long sealedEpoch = progress.takeSample().sealedEpoch();
    List<ShardStatus> statuses =
        deltasByShard.keySet().stream().map(shard -> createStatus(shard, sealedEpoch)).toList();
    new LoopStatus(statuses).send(connection);
  }

  private ShardStatus createStatus(int shard, long sealedEpoch) {
    return new ShardStatus(
        shard,
        sealedEpoch,
        config.getReplicaNodeIds(shard),
        VenueState.INITIAL,
        false,
        false,
        false);
  }

  private void handleCut(Connection connection, Cut cut) {
    progress.recordCut(connection.getPeerNodeId(), cut);
    sendStatus(connection);
    long sealedEpoch = progress.takeSample().sealedEpoch();
    long firstEpoch = Math.max(reportedEpoch, cut.settledEpoch());
    if (sealedEpoch > firstEpoch) {
      reportedEpoch = sealedEpoch;
      deltasByShard.forEach(
          (shard, delta) ->
              new SealReport(
                      createStatus(shard, sealedEpoch),
                      cut.settledEpoch(),
                      delta.createHistory(firstEpoch, sealedEpoch))
                  .send(connection));
    }
  }
}
