package com.rivanne.history;

import com.rivanne.replication.Replica;

/** The methods of {@link Replica} that a history never calls. */
abstract class FollowerReplica implements Replica {
  @Override
  public boolean isLeader() {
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
  public long propose(byte[] payload) {
    return NOT_PROPOSED;
  }

  @Override
  public void confirmRead(ReadCallback callback) {
    callback.onRead(false);
  }

  @Override
  public void transferLeadership() {}

  @Override
  public boolean isDiskSpaceLow() {
    return false;
  }
}
