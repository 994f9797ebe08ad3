package com.rivanne.node.status;

import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One event loop's part of a node's status. Called on that loop. */
public interface StatusSource {
  default List<GroupStatus> getGroups() {
    return List.of();
  }

  default List<Integer> getUnreachableShards() {
    return List.of();
  }

  default List<Integer> getFrozenShards() {
    return List.of();
  }

  /** Returns the day that a gateway's loop announces to its clients. */
  default int getTradingDay() {
    return 0;
  }

  default boolean isLedgerUnreachable() {
    return false;
  }

  default boolean isSpaceLow() {
    return false;
  }

  default boolean hasDownloadExceedingSpace() {
    return false;
  }

  default boolean isStateNearHeapLimit() {
    return false;
  }

  default boolean isNodeSlow() {
    return false;
  }

  /** Returns which step of the schedule is late and why, or null. */
  default @Nullable String describeLateStep() {
    return null;
  }

  /** Returns the version of the time zone rules that the schedule needs, or an empty string. */
  default String getZoneRulesVersion() {
    return "";
  }

  default boolean isStarted() {
    return true;
  }

  default boolean isClosedToClients() {
    return false;
  }

  /** Adds the loop's counters to {@code total}. */
  void collectActivity(Activity total);

  default void trustDisk() {}
}
