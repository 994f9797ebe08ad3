package com.rivanne.replication.machine;

import com.rivanne.raft.FollowerStatus;
import com.rivanne.raft.RaftReplica;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Decides which entries a replica keeps in memory for its followers, although a snapshot covers
 * them. A follower whose next entry is gone must download a snapshot. Owned by the event loop.
 */
public final class LogRetention {
  private final RaftReplica raft;
  private final long maxBytesPerFollower;
  // The index of the snapshot that a peer most recently began to download.
  private long uploadedIndex = Long.MAX_VALUE;

  LogRetention(RaftReplica raft, long maxBytesPerFollower) {
    this.raft = raft;
    this.maxBytesPerFollower = maxBytesPerFollower;
  }

  /** Keeps the entries that a peer will need once it has the snapshot at {@code index}. */
  public void retainLogAfter(long index) {
    uploadedIndex = index;
  }

  /**
   * Frees entries after a snapshot at {@code newIndex} has replaced the one at {@code
   * previousIndex}.
   *
   * <p>While every follower responds, the entries between the two snapshots stay in memory, so that
   * a follower that lags briefly needs no download. Otherwise they are freed: when the unresponsive
   * follower returns, it catches up faster from the new snapshot than by applying those entries.
   */
  void compactLog(long previousIndex, long newIndex) {
    List<FollowerStatus> followers = raft.getFollowers();
    long neededIndex =
        followers.stream()
            .filter(FollowerStatus::responsive)
            .mapToLong(this::findNeededIndex)
            .min()
            .orElse(Long.MAX_VALUE);
    boolean allResponsive = followers.stream().allMatch(FollowerStatus::responsive);
    raft.compactLog(Math.min(allResponsive ? previousIndex : newIndex, neededIndex));
  }

  /**
   * Returns the index after which {@code follower} needs the log, or {@code Long.MAX_VALUE} if
   * those entries are gone or exceed {@code maxBytesPerFollower}.
   *
   * <p>A busy leader saves several snapshots while a follower downloads one. If each of them freed
   * the entries that follow the downloaded snapshot, the follower would have to download again.
   */
  private long findNeededIndex(FollowerStatus follower) {
    return LongStream.of(follower.matchIndex(), uploadedIndex)
        .filter(index -> index >= raft.getBaseIndex() && index <= raft.getLastIndex())
        .filter(index -> raft.getLogBytesAfter(index) <= maxBytesPerFollower)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
