package com.rivanne.node;

import com.rivanne.cluster.Role;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.node.matching.MatchingConfig;
import com.rivanne.replication.ReplicationConfig;
import com.rivanne.settlement.LedgerConfig;
import com.rivanne.storage.wal.WalConfig;

/** The sizes and limits of every part of a node. */
public record NodeSettings(
    ReplicationConfig replication,
    MatchingConfig matching,
    LedgerConfig ledger,
    GatewayLimits gateway) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(
          ReplicationConfig.DEFAULT,
          MatchingConfig.DEFAULT,
          LedgerConfig.DEFAULT,
          GatewayLimits.DEFAULT);

  /** Makes snapshots, file rollovers and full queues frequent, for simulations. */
  public static final NodeSettings SMALL =
      new NodeSettings(
          new ReplicationConfig(new WalConfig(16 << 10, 128 << 10), 4096, 1024, 64 << 10, false),
          MatchingConfig.SMALL,
          LedgerConfig.SMALL,
          GatewayLimits.SMALL);

  /** Makes the same events occur within the seconds of a warm-up, but keeps them rare. */
  public static final NodeSettings WARM_UP =
      new NodeSettings(
          new ReplicationConfig(new WalConfig(2 << 20, 16 << 20), 4 << 20, 256 << 10, 0, false),
          MatchingConfig.WARM_UP,
          LedgerConfig.DEFAULT,
          GatewayLimits.WARM_UP);

  /** Pre-writes the log to the size that it reaches in a burst on a node of {@code role}. */
  public NodeSettings withPrewrittenLog(Role role) {
    WalConfig wal = replication.wal();
    // The ledger's one group takes a snapshot long before the log's budget asks for it.
    long burstBytes = role == Role.LEDGER ? 2 * replication.snapshotLogBytes() : wal.budgetBytes();
    return withReplication(replication.withWal(wal.withInitialBytes(burstBytes)));
  }

  public NodeSettings withReplication(ReplicationConfig config) {
    return new NodeSettings(config, matching, ledger, gateway);
  }
}
