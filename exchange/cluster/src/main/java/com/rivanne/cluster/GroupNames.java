package com.rivanne.cluster;

/** The names of Raft groups. */
public final class GroupNames {
  private GroupNames() {}

  /** Returns the name of the group's directory, which log messages use too. */
  public static String getDirectoryName(int groupId) {
    return groupId == ClusterConfig.LEDGER_GROUP_ID ? "ledger" : "shard-" + groupId;
  }

  /** Returns the name of the group within a sentence. */
  public static String getDisplayName(int groupId) {
    return groupId == ClusterConfig.LEDGER_GROUP_ID ? "the ledger" : "shard " + groupId;
  }
}
