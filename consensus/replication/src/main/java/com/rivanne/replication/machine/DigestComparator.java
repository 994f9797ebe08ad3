package com.rivanne.replication.machine;

import com.rivanne.replication.peer.DigestSample;
import com.rivanne.replication.peer.ReplicaReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Compares the digests of one state machine instance with those of its peers. A replica has
 * diverged only if it differs from a digest that a majority shares, so a faulty peer cannot stop a
 * correct one. Owned by the event loop.
 */
public final class DigestComparator {
  public static final int CAPACITY = 2048;

  // A ring buffer of the entries after firstIndex - 1 and latestIndex - CAPACITY, by log index.
  private final long[] terms = new long[CAPACITY];
  private final long[] digests = new long[CAPACITY];
  private long firstIndex = Long.MAX_VALUE;
  private long latestIndex;

  private final Map<Integer, DigestSample> matchedSampleByPeerId = new HashMap<>();
  private final Set<Integer> differingPeerIds = new HashSet<>();
  // A majority's digest at an index that this replica has not applied yet.
  private DigestSample pendingSample = DigestSample.NONE;
  private long divergedIndex;

  /** Call for every entry from the first that has a digest. */
  public void recordDigest(long index, long term, long digest) {
    firstIndex = Math.min(firstIndex, index);
    latestIndex = index;
    terms[getSlot(index)] = term;
    digests[getSlot(index)] = digest;
    if (index == pendingSample.index()) {
      compareWithMajority(pendingSample);
    }
  }

  public void compareReport(int peerId, ReplicaReport report) {
    DigestSample latest = report.latest();
    if (latest.equals(DigestSample.NONE)) {
      differingPeerIds.remove(peerId);
    } else if (isDifferent(latest)) {
      differingPeerIds.add(peerId);
    } else if (hasEntry(latest)) {
      differingPeerIds.remove(peerId);
      matchedSampleByPeerId.put(peerId, latest);
    }

    DigestSample confirmed = report.confirmed();
    if (confirmed.index() <= latestIndex) {
      compareWithMajority(confirmed);
    } else if (pendingSample.index() <= latestIndex || confirmed.term() > pendingSample.term()) {
      // Otherwise it keeps the older one, because a lagging replica may never reach the newest.
      pendingSample = confirmed;
    }
  }

  DigestSample getLatestSample() {
    return new DigestSample(
        latestIndex, terms[getSlot(latestIndex)], digests[getSlot(latestIndex)]);
  }

  /** Returns the latest of this replica's digests that a majority of {@code voterIds} share. */
  DigestSample findConfirmedSample(List<Integer> voterIds, int ownNodeId) {
    return voterIds.stream()
        .map(nodeId -> nodeId == ownNodeId ? getLatestSample() : matchedSampleByPeerId.get(nodeId))
        .filter(Objects::nonNull)
        .sorted(Comparator.comparingLong(DigestSample::index).reversed())
        .skip(voterIds.size() / 2)
        .findFirst()
        .orElse(DigestSample.NONE);
  }

  /** Returns whether the last digest of {@code peerId} that could be compared was different. */
  boolean differsFrom(int peerId) {
    return differingPeerIds.contains(peerId);
  }

  /** Returns an index at which this replica differs from a majority, or 0. */
  public long getDivergedIndex() {
    return divergedIndex;
  }

  private void compareWithMajority(DigestSample confirmed) {
    if (divergedIndex == 0 && isDifferent(confirmed)) {
      divergedIndex = confirmed.index();
    }
  }

  private boolean isDifferent(DigestSample sample) {
    return hasEntry(sample) && digests[getSlot(sample.index())] != sample.digest();
  }

  /** The terms differ if the sample is of a log that a forced recovery has discarded. */
  private boolean hasEntry(DigestSample sample) {
    long index = sample.index();
    return index >= firstIndex
        && index > latestIndex - CAPACITY
        && index <= latestIndex
        && terms[getSlot(index)] == sample.term();
  }

  private static int getSlot(long index) {
    return (int) (index % CAPACITY);
  }
}
