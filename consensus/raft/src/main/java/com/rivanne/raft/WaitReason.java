package com.rivanne.raft;

/** Why a replica is not yet a trusted member of a group with a leader. */
public enum WaitReason {
  /** The replica is trusted and knows a leader. */
  NONE,
  /**
   * The replica has restarted and needs answers from all peers, or from trusted peers that form a
   * majority. Start the missing peers, or assert that its storage is current.
   */
  HANDSHAKE,
  /** A majority has lost its storage, so committed entries may be gone. Needs an operator. */
  MAJORITY_DAMAGED,
  /** An election needs the votes of a majority of trusted replicas, or of all replicas. */
  ELECTION,
  /** The replica is copying the leader's log, and becomes trusted when it has finished. */
  CATCH_UP,
  /** The replica is newly formatted, and needs answers from all voters to create its group. */
  NEW_GROUP
}
