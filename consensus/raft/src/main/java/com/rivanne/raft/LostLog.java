package com.rivanne.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * The intact log of a replica whose only damage is a lost snapshot. The replica cannot apply it,
 * but a peer that has a prefix of it can.
 *
 * @param end at least the end of the stored log
 * @param entries the last entries through {@code end}, or none
 */
public record LostLog(LogEnd end, List<Entry> entries) {
  /** The log of a replica that is undamaged, or has other damage. */
  public static final LostLog UNKNOWN = new LostLog(LogEnd.UNKNOWN, List.of());

  /**
   * Returns the entries after {@code previous} whose payloads fit {@code maxBytes}, or else the
   * first. Returns none unless {@code previous} is one of {@code entries}.
   */
  List<Entry> getEntriesAfter(LogEnd previous, long maxBytes) {
    long followingCount = end.index() - previous.index();
    if (followingCount <= 0 || followingCount >= entries.size()) {
      return List.of();
    }
    int offset = entries.size() - (int) followingCount;
    if (entries.get(offset - 1).term() != previous.term()) {
      return List.of();
    }
    List<Entry> selected = new ArrayList<>();
    long byteCount = 0;
    for (Entry entry : entries.subList(offset, entries.size())) {
      byteCount += entry.length();
      if (!selected.isEmpty() && byteCount > maxBytes) {
        break;
      }
      selected.add(entry);
    }
    return selected;
  }
}
