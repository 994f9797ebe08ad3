package com.rivanne.raft;

/** How far a replica's storage can be relied on. The ordinal is the wire code. */
public enum Trust {
  /** Holds every committed entry that it has ever acknowledged. */
  TRUSTED,
  /** Has restarted and not caught up since, so its storage may be an old copy. */
  SUSPECT,
  /** Has started on empty, newly formatted or corrupt storage and not caught up since. */
  DAMAGED
}
