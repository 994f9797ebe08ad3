package com.rivanne.raft;

/** The role of a replica in its current term. */
public enum RaftRole {
  FOLLOWER,
  /** Asks whether it could win an election, without raising its term. */
  PRE_CANDIDATE,
  CANDIDATE,
  LEADER
}
