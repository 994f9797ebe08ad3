package com.rivanne.history;

import com.rivanne.history.index.KeyHasher;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the requests that a shard decided last, for retries that follow their originals at
 * once. The {@link RetryCache} has only complete blocks, so each would decode the open one. It is
 * filled only while such retries arrive. Owned by the shard's event loop.
 */
final class LatestUses {
  private static final int CAPACITY = 512;

  private final KeyHasher hasher;
  private @Nullable DecodedBlock uses;
  private boolean hasHit;

  LatestUses(KeyHasher hasher) {
    this.hasher = hasher;
  }

  void startCaching() {
    if (uses == null) {
      uses = new DecodedBlock(hasher);
    }
  }

  void clear() {
    uses = null;
  }

  void addEvent(Event event, int day) {
    if (uses == null) {
      return;
    }
    uses.addEvent(event, day);
    if (uses.getCount() >= CAPACITY) {
      uses = hasHit ? new DecodedBlock(hasher) : null;
      hasHit = false;
    }
  }

  /** See {@link RetryCache#findUse}. */
  boolean findUse(long hash, FirstUse use) {
    boolean found = uses != null && uses.findUse(hash, use);
    hasHit |= found;
    return found;
  }
}
