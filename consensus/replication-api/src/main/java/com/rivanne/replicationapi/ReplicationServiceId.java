package com.rivanne.replicationapi;

/** Replication's services on a node port. No other service of the node may use these values. */
public final class ReplicationServiceId {
  /** Raft votes, heartbeats and handshakes, which must not queue behind entries. */
  public static final int RAFT_CONTROL = 1;

  /** Raft entries and their acknowledgements. */
  public static final int RAFT_ENTRIES = 2;

  /** Snapshot downloads between replicas. */
  public static final int SNAPSHOT = 3;

  /** The operator's steps for a group that has lost its majority. */
  public static final int RECOVERY = 9;

  /** The operator's downloads of a backup. */
  public static final int BACKUP = 12;

  private ReplicationServiceId() {}
}
