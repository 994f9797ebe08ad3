package com.rivanne.protocol.wire;

/**
 * The group that stores a checkpoint, which the prefix of its name selects. A FIX session has a
 * copy in each, so that it needs no particular one.
 */
public enum CheckpointCopy {
  /** The credential's shard, which stores every name without another copy's prefix. */
  HOME(""),
  SECOND_SHARD("RIVANNE-COPY/"),
  /** A recovery of the ledger deletes its checkpoints, so an unused name proves nothing there. */
  LEDGER("RIVANNE-LEDGER/");

  // Of all offsets among 64 shards, this one least often has two nodes in common with the home
  // shard; see journal/bugs/fix/fix-logon-during-outage.md. Stored data depends on it.
  private static final int SECOND_SHARD_OFFSET = 11;

  private final String prefix;

  CheckpointCopy(String prefix) {
    this.prefix = prefix;
  }

  public static CheckpointCopy forName(String name) {
    if (name.startsWith(LEDGER.prefix)) {
      return LEDGER;
    }
    return name.startsWith(SECOND_SHARD.prefix) ? SECOND_SHARD : HOME;
  }

  /** Returns the name of this copy of the checkpoint {@code homeName}. */
  public String formatName(String homeName) {
    return prefix + homeName;
  }

  /** Returns the shard of this copy, or the home shard for {@link #LEDGER}. */
  public int selectShard(String credentialName, int shardCount) {
    int offset = this == SECOND_SHARD ? Math.max(1, SECOND_SHARD_OFFSET % shardCount) : 0;
    return (Math.floorMod(credentialName.hashCode(), shardCount) + offset) % shardCount;
  }
}
