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
  /** The disk is healthy, but the estimated or the measured heap has reached its limit. */
  MEMORY_LOW;

  /** Returns whether the disk itself is healthy, whatever the heap. */
  public boolean isDiskHealthy() {
    return this == HEALTHY || this == MEMORY_LOW;
  }
}
