package com.rivanne.matching.auction;

/** Why firms cannot enter orders on a shard, as its leader sees it. The ordinal is the code. */
public enum OrderRefusal {
  NONE,
  /** A day close frees the heap, so this does not hold up a day close for good. */
  HEAP_FULL,
  DISK_FULL,
  NO_GATEWAY
}
