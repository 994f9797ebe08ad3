package com.rivanne.cluster;

import com.rivanne.replicationapi.ReplicationServiceId;

/** The services on a node port. The values are part of the protocol between nodes. */
public final class ServiceId {
  public static final int RAFT_CONTROL = ReplicationServiceId.RAFT_CONTROL;

  public static final int RAFT_ENTRIES = ReplicationServiceId.RAFT_ENTRIES;

  public static final int SNAPSHOT = ReplicationServiceId.SNAPSHOT;

  /** Requests, queries and reports between a gateway and a matching node. */
  public static final int SHARD = 4;

  /** Cuts and deltas between matching nodes and the ledger. */
  public static final int SETTLEMENT = 5;

  /** Reads of settled epochs from a ledger node. */
  public static final int LEDGER = 6;

  /** The operator's reads of fills from a matching node. */
  public static final int HISTORY = 7;

  /** The operator's status requests, on loop 0 of every node. */
  public static final int STATUS = 8;

  public static final int RECOVERY = ReplicationServiceId.RECOVERY;

  /** The operator's announcements of replaced nodes, on loop 0 of every node. */
  public static final int REPLACEMENT = 10;

  public static final int BACKUP = ReplicationServiceId.BACKUP;

  /** The operator's commands to a shard's leader. */
  public static final int CONTROL = 15;

  /** Load reports between matching nodes that share a shard, on loop 0. */
  public static final int LOAD_REPORT = 30;

  /** The operator's renewed certificates, on loop 0 of every node. */
  public static final int CERTIFICATE = 20;

  /** The operator's requests to read the ledger's credentials at once, on loop 0 of a gateway. */
  public static final int CREDENTIAL_REFRESH = 21;

  /** Reports of the firms' order rates, on loop 0 of a gateway or a relaying matching node. */
  public static final int RATE_USAGE = 22;

  /** Reports between gateways of how many shards each reaches, on loop 0. */
  public static final int GATEWAY_CONNECTIVITY = 27;

  /** Sessions that one gateway asks another to report to matching nodes, on loop 0. */
  public static final int GATEWAY_PRESENCE = 47;

  /** A ledger replica's probes of a gateway, on a link that the gateway opens. */
  public static final int GATEWAY_PROBE = 28;

  /** Revisions of {@code cluster.toml}, on loop 0 of every node. */
  public static final int TOPOLOGY = 31;

  /** The operator's request for a graceful exit, on loop 0 of every node. */
  public static final int SHUTDOWN = 32;

  /** A matching node's samples of the wall clock, on loop 0 of a matching or ledger node. */
  public static final int CLOCK = 35;

  /** The requests of restored machines to join a restore, on loop 0 of the first ledger node. */
  public static final int RESTORE_JOIN = 41;

  /** Which process answers at a node's address, on loop 0 of every node. */
  public static final int PROCESS_TOKEN = 42;

  private ServiceId() {}
}
