package com.rivanne.replicationtestkit;

import com.rivanne.replication.Replica;
import java.util.List;

/** A follower without a log or a leader. A subclass supplies the workers. */
public abstract class FollowerReplica implements Replica {
  private final int groupId;

  protected FollowerReplica(int groupId) {
    this.groupId = groupId;
  }

  @Override
  public int getGroupId() {
    return groupId;
  }

  @Override
  public boolean isLeader() {
    return false;
  }

  @Override
  public boolean hasUnappliedEntries() {
    return false;
  }

  @Override
  public int getLeaderId() {
    return NO_LEADER;
  }

  @Override
  public long getTerm() {
    return 0;
  }

  @Override
  public List<Integer> getVoterIds() {
    return List.of();
  }

  @Override
  public long proposeEntry(byte[] payload) {
    return NOT_PROPOSED;
  }

  @Override
  public long proposeBatch(byte[] payload, int length) {
    return NOT_PROPOSED;
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    callback.onRead(false);
  }

  @Override
  public boolean isDiskSpaceLow() {
    return false;
  }

  @Override
  public void advanceTerm(long minTerm) {}

  @Override
  public void resumeApply() {}

  @Override
  public void reportCorruption(String fileName) {
    throw new AssertionError(fileName + " of group " + groupId + " is corrupt");
  }
}
