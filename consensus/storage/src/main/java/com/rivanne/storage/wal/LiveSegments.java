package com.rivanne.storage.wal;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The segments that recovery must read, oldest first, and the groups that pin each. Owned by the
 * log's writer, except for {@link #getPinningGroups}, {@link #getGroupsToRewrite}, {@link
 * #getFirstIntactBatch} and {@link #setSpaceLow}.
 *
 * <p>A replica cannot snapshot entries that it has not applied, as when it is cut off, halted or
 * downloading. Once its oldest segment is 1.25 times the budget behind the end of the log, it
 * appends its unreleased entries again, provided that this frees twice their size. So the live
 * segments stay within about that size plus twice the unreleased entries.
 */
final class LiveSegments {
  private static final long NO_INDEX = -1;
  private static final int LOW_SPACE_BUDGET_DIVISOR = 16;
  private static final int MAX_IDLE_SEGMENT_COUNT = 2;
  private static final int GROUPS_PER_SEGMENT = 2;
  // Groups have the time in which the log exceeds its budget by this fraction to snapshot instead.
  private static final int REWRITE_MARGIN_DIVISOR = 4;
  private static final int MIN_FREED_BYTES_PER_REWRITTEN_BYTE = 2;
  private static final int ESTIMATED_RECORD_HEADER_BYTES = 12;

  private final long budgetBytes;
  private final long segmentBytes;
  private final long initialBytes;
  private final Deque<LiveSegment> segments = new ArrayDeque<>();
  private final SortedSet<WalRecord> retainedRecords =
      new TreeSet<>(Comparator.comparingInt(WalRecord::groupId).thenComparing(WalRecord::type));
  private final Long2LongHashMap lastIndexByGroup = new Long2LongHashMap(NO_INDEX);
  private long totalBytes;
  private boolean hasPinChanges;
  // The segments that start at or before this batch must be replaced.
  private long lastDamagedSequence;
  private volatile @Nullable LogTail firstIntactBatch;
  private volatile boolean spaceLow;
  private volatile List<Integer> pinningGroups = List.of();
  private volatile List<Integer> groupsToRewrite = List.of();

  LiveSegments(WalConfig config) {
    this.budgetBytes = config.budgetBytes();
    this.segmentBytes = config.segmentBytes();
    this.initialBytes = config.initialBytes();
  }

  void setSpaceLow(boolean spaceLow) {
    this.spaceLow = spaceLow;
  }

  long getTotalBytes() {
    return totalBytes;
  }

  /**
   * Returns the expected growth of a log that has traffic. Its groups snapshot in turn, so it grows
   * with their number, up to the budget. Pre-writing that space only as the log reaches it would
   * double the writes of the first burst.
   */
  long estimateGrowthBytes() {
    int groupCount = segments.size() <= MAX_IDLE_SEGMENT_COUNT ? 0 : lastIndexByGroup.size();
    long expectedBytes = Math.max(initialBytes, groupCount / GROUPS_PER_SEGMENT * segmentBytes);
    return Math.max(0, Math.min(expectedBytes, getBudgetBytes()) - totalBytes);
  }

  long getFirstSequence() {
    return segments.getFirst().firstSequence();
  }

  /** Returns each group's last hard state and indexes. Every segment starts with a copy of them. */
  Collection<WalRecord> getRetainedRecords() {
    return retainedRecords;
  }

  List<Integer> getPinningGroups() {
    return pinningGroups;
  }

  List<Integer> getGroupsToRewrite() {
    return groupsToRewrite;
  }

  /**
   * Returns the start of the oldest segment that is not being replaced, or null if there is none.
   */
  @Nullable LogTail getFirstIntactBatch() {
    return firstIntactBatch;
  }

  /** Asks all groups to rewrite their entries in the current segments, and returns those. */
  List<Segment> markSegmentsDamaged() {
    lastDamagedSequence = segments.getLast().firstSequence();
    hasPinChanges = true;
    publishFirstIntactBatch();
    return segments.stream().map(LiveSegment::segment).toList();
  }

  void addSegment(Segment segment, long firstSequence) {
    segments.addLast(
        new LiveSegment(
            segment, firstSequence, new Long2LongHashMap(NO_INDEX), new Long2LongCounterMap(0)));
    totalBytes += segment.length();
    hasPinChanges = true;
    publishFirstIntactBatch();
  }

  /** Accounts for a record in the newest segment. */
  void applyRecord(WalRecord record) {
    int groupId = record.groupId();
    switch (record.type()) {
      case ENTRY -> applyEntry(groupId, record.index(), record.payload().length);
      case HARD_STATE, SNAPSHOT_INDEX, COMMIT_INDEX, OWNER, LINEAGE -> {
        // Replaces the record of the same group and type.
        retainedRecords.remove(record);
        retainedRecords.add(record);
      }
      case RESET -> {
        releasePins(groupId, Long.MAX_VALUE);
        pinNewestSegment(groupId, record.index());
      }
      case RELEASE -> releasePins(groupId, record.index());
    }
  }

  void applyEntry(int groupId, long index, int payloadBytes) {
    segments
        .getLast()
        .entryBytesByGroup()
        .addAndGet(groupId, (long) ESTIMATED_RECORD_HEADER_BYTES + payloadBytes);
    if (index <= lastIndexByGroup.get(groupId)) {
      truncatePins(groupId, index - 1);
    }
    pinNewestSegment(groupId, index);
  }

  /** Removes and returns the oldest segments that no group pins. The newest always stays. */
  List<Segment> removeUnpinnedSegments() {
    List<Segment> removedSegments = new ArrayList<>();
    if (hasPinChanges) {
      hasPinChanges = false;
      while (segments.size() > 1 && segments.getFirst().pinnedIndexByGroup().isEmpty()) {
        Segment segment = segments.removeFirst().segment();
        totalBytes -= segment.length();
        removedSegments.add(segment);
      }
      pinningGroups = findPinningGroups();
      groupsToRewrite =
          Stream.concat(findGroupsInDamagedSegments(), findGroupsToRewrite().stream())
              .distinct()
              .toList();
      publishFirstIntactBatch();
    }
    return removedSegments;
  }

  private void publishFirstIntactBatch() {
    firstIntactBatch =
        segments.stream()
            .filter(live -> live.firstSequence() > lastDamagedSequence)
            .findFirst()
            .map(live -> new LogTail(live.segment(), 0, live.firstSequence()))
            .orElse(null);
  }

  private Stream<Integer> findGroupsInDamagedSegments() {
    return segments.stream()
        .takeWhile(live -> live.firstSequence() <= lastDamagedSequence)
        .flatMap(live -> List.copyOf(live.pinnedIndexByGroup().keySet()).stream())
        .map(Long::intValue);
  }

  private List<Integer> findPinningGroups() {
    Set<Integer> groupIds = new LinkedHashSet<>();
    long excessBytes = totalBytes - getBudgetBytes();
    for (LiveSegment live : segments) {
      if (excessBytes <= 0) {
        break;
      }
      live.pinnedIndexByGroup().forEachLong((groupId, _) -> groupIds.add((int) groupId));
      excessBytes -= live.segment().length();
    }
    return List.copyOf(groupIds);
  }

  /**
   * Returns the groups of the longest run of oldest segments that is far beyond the budget and
   * mostly released. The second condition ends the rewrites if the entries alone exceed the budget.
   */
  private List<Integer> findGroupsToRewrite() {
    Set<Integer> groupIds = new LinkedHashSet<>();
    long excessBytes = totalBytes - getBudgetBytes() - getBudgetBytes() / REWRITE_MARGIN_DIVISOR;
    long freedBytes = 0;
    long rewrittenBytes = 0;
    int groupCount = 0;
    for (LiveSegment live : segments) {
      if (freedBytes >= excessBytes || live.firstSequence() == segments.getLast().firstSequence()) {
        break;
      }
      for (long groupId : live.pinnedIndexByGroup().keySet()) {
        rewrittenBytes += groupIds.add((int) groupId) ? estimateUnreleasedBytes(groupId) : 0;
      }
      freedBytes += live.segment().length();
      if (freedBytes >= MIN_FREED_BYTES_PER_REWRITTEN_BYTE * rewrittenBytes) {
        groupCount = groupIds.size();
      }
    }
    return groupIds.stream().limit(groupCount).toList();
  }

  private long estimateUnreleasedBytes(long groupId) {
    return segments.stream()
        .filter(live -> live.pinnedIndexByGroup().containsKey(groupId))
        .mapToLong(live -> live.entryBytesByGroup().get(groupId))
        .sum();
  }

  private long getBudgetBytes() {
    // The newest segment cannot be recycled, so no snapshot is requested for it.
    return spaceLow
        ? Math.max(budgetBytes / LOW_SPACE_BUDGET_DIVISOR, segments.getLast().segment().length())
        : budgetBytes;
  }

  private void pinNewestSegment(int groupId, long index) {
    segments.getLast().pinnedIndexByGroup().put(groupId, index);
    lastIndexByGroup.put(groupId, index);
  }

  private void truncatePins(int groupId, long lastIndex) {
    for (LiveSegment live : segments) {
      if (live.pinnedIndexByGroup().get(groupId) > lastIndex) {
        live.pinnedIndexByGroup().put(groupId, lastIndex);
      }
    }
  }

  private void releasePins(int groupId, long throughIndex) {
    for (LiveSegment live : segments) {
      if (live.pinnedIndexByGroup().get(groupId) <= throughIndex) {
        live.pinnedIndexByGroup().remove(groupId);
      }
    }
    hasPinChanges = true;
  }

  /** A group pins the segment until it releases the index in {@code pinnedIndexByGroup}. */
  private record LiveSegment(
      Segment segment,
      long firstSequence,
      Long2LongHashMap pinnedIndexByGroup,
      Long2LongCounterMap entryBytesByGroup) {}
}
