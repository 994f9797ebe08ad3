package com.rivanne.simulation.history;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The highest client order ID that each firm has sent to each shard on each trading day. */
public final class SentIds {
  // Generated numbers have no leading zero, so they rank like text.
  private static final Comparator<String> RANK =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  private record Counter(int firm, int shard, boolean numeric) {
    Counter(int firm, int shard, String id) {
      this(firm, shard, id.chars().allMatch(Character::isDigit));
    }
  }

  private final Map<Counter, NavigableMap<Integer, String>> highestIds = new HashMap<>();

  public void addId(int firm, int shard, String id, int day) {
    getHighestIds(firm, shard, id).merge(day, id, BinaryOperator.maxBy(RANK));
  }

  /** Returns whether {@code id} is above every ID that was sent through {@code lastDay}. */
  public boolean isAboveAll(int firm, int shard, String id, int lastDay) {
    return getHighestIds(firm, shard, id).headMap(lastDay, true).values().stream()
        .allMatch(highestId -> RANK.compare(id, highestId) > 0);
  }

  private NavigableMap<Integer, String> getHighestIds(int firm, int shard, String id) {
    return highestIds.computeIfAbsent(new Counter(firm, shard, id), _ -> new TreeMap<>());
  }
}
