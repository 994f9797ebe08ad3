package com.rivanne.cluster;

import java.util.List;
import java.util.StringJoiner;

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

  /** Formats ascending {@code numbers} as in {@code shards 0-3, 7}. */
  public static String formatShards(List<Integer> numbers) {
    StringJoiner text = new StringJoiner(", ", numbers.size() == 1 ? "shard " : "shards ", "");
    int firstIndex = 0;
    for (int index = 0; index < numbers.size(); index++) {
      int number = numbers.get(index);
      if (index + 1 == numbers.size() || numbers.get(index + 1) != number + 1) {
        text.add((index == firstIndex ? "" : numbers.get(firstIndex) + "-") + number);
        firstIndex = index + 1;
      }
    }
    return text.toString();
  }
}
