package com.rivanne.raft;

/** What a log entry holds. The ordinal is the stored code, so constants may only be appended. */
public enum EntryType {
  /** A payload for the state machine. */
  COMMAND,
  /** The empty entry with which a leader starts its term. */
  NO_OP
}
