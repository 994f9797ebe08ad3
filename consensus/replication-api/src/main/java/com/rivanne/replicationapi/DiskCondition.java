package com.rivanne.replicationapi;

/** The health of a replica's storage. The ordinal is the code on the wire. */
public enum DiskCondition {
  HEALTHY,
  /** Free space is below the configured reserve. */
  SPACE_LOW,
  /** A write or read has not completed within its timeout. */
  STALLED,
  /** A file is corrupt, and the state machine is stopped until it is repaired. */
  CORRUPT,
  /** The disk is healthy, but filters and live states have reached their share of the heap. */
  MEMORY_LOW
}
