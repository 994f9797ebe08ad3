package com.rivanne.storage.wal;

import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The result of {@link WriteAheadLog#open}. Drop it after start-up, as it references every payload.
 *
 * @param owner the last value of {@link WalAppender#appendOwner}, or null
 * @param damage what was corrupt or missing, or null. A damaged log is set aside as a whole and
 *     {@code groups} is empty, so a missing hard state marks the loss on later starts too.
 */
public record RecoveredWal(
    WriteAheadLog log,
    SortedMap<Integer, RecoveredGroup> groups,
    @Nullable String owner,
    @Nullable String damage) {

  /** Returns the state of {@code groupId}, which is empty if the log has no record of it. */
  public RecoveredGroup getGroup(int groupId) {
    return groups.getOrDefault(groupId, new RecoveredGroup());
  }
}
