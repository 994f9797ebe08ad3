package com.rivanne.raft;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;

/**
 * The boots of one peer that voters have named, and that its known boot has not superseded. They
 * replace the memory that a replica loses at a restart, or never had before it joined: one of them
 * may have been admitted after the known boot.
 */
final class ReportedBoots {
  /** Bounds the size of messages while a peer that this replica cannot reach restarts in a loop. */
  static final int MAX_BOOT_COUNT = 8;

  // From the earliest report to the latest. May contain the known boot.
  private final SequencedSet<Long> bootIds = new LinkedHashSet<>();
  private List<Long> supersededBootIds = List.of();

  void addBoot(long bootId) {
    if (!supersededBootIds.contains(bootId)
        && bootIds.add(bootId)
        && bootIds.size() > MAX_BOOT_COUNT) {
      bootIds.removeFirst();
    }
  }

  void clearBoots() {
    bootIds.clear();
  }

  /** Takes the boots that the peer's known boot retired before its admission. */
  void setSupersededBoots(List<Long> newBootIds) {
    supersededBootIds = newBootIds;
    bootIds.removeIf(newBootIds::contains);
  }

  List<Long> listOtherBoots(long knownBootId) {
    return bootIds.stream().filter(bootId -> bootId != knownBootId).toList();
  }
}
