package com.rivanne.replication.disk;

/** What a replica's storage lacks at its start. */
public enum StorageLoss {
  /** The snapshot and the log can rebuild every byte of the retained files. */
  NONE,
  /** The snapshot is usable, but the entries that wrote the bytes beyond its manifest are gone. */
  LOG,
  /** The snapshot on which the log or the retained files rely is missing, corrupt or outdated. */
  SNAPSHOT
}
