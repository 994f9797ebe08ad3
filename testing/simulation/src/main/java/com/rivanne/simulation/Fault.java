package com.rivanne.simulation;

/** What {@link FaultInjector} can do to a cluster. */
enum Fault {
  /** The process is killed. Unsynced writes stay in the page cache. */
  KILL,
  /** The machine loses power. Unsynced writes are lost or torn. */
  POWER_LOSS,
  /** Power fails between two file operations of one task, such as saving a snapshot. */
  POWER_LOSS_DURING_WRITE,
  /** Every node of one role, or of the whole cluster, loses power at once. */
  MASS_POWER_LOSS,
  FAILED_SYNC,
  STALLED_DISK,
  /** Writes that need space wait until it is freed. */
  FULL_DISK,
  /** A bit flips in any file of a stopped node. */
  BIT_FLIP,
  WIPED_DISK,
  ROLLED_BACK_DISK,
  PAUSE,
  /** Every matching node is paused for so long that the gateways replace their links. */
  MATCHING_PAUSE,
  CLOCK_JUMP,
  ISOLATION,
  /** A node is cut off from a random half of the others, each link in one or both directions. */
  PARTIAL_PARTITION,
  /** A node is cut off from every node of one role, such as a shard leader from the ledger. */
  ROLE_PARTITION,
  /** A node's Raft entries and acknowledgements stall, while its heartbeats pass. */
  ENTRIES_PARTITION,
  /**
   * A node is cut off from every gateway, or a gateway from every matching node, in one direction.
   */
  ONE_WAY_GATEWAY_PARTITION,
  /** No two matching nodes can talk, while gateways reach them all. */
  SHARD_OUTAGE,
  /** No two ledger nodes can talk, for longer than settlement may trail. */
  LEDGER_OUTAGE,
  /** The process hands over its leaders or clients, and may be killed before it has finished. */
  GRACEFUL_STOP,
  CONNECTION_RESET,
  SLOW_NETWORK,
  /** A client stops reading. */
  PAUSED_CLIENT,
  /** Writes that need space fail, although the file system shows free space. */
  EXCEEDED_QUOTA,
  /** A byte of any file of a stopped node is lost, and reads of it fail. */
  READ_ERROR,
  /** A stopped node's snapshot files are all empty. */
  EMPTY_SNAPSHOTS,
  /** A bit flips in a live batch of the write-ahead log of a node, which keeps running. */
  LOG_BIT_FLIP,
  /** A node loses its disk, and is formatted again with the configuration of the new cluster. */
  SECOND_FORMAT,
  /** A second process starts on a copy of a node's disk, and each peer reaches one of the two. */
  DUPLICATE_PROCESS,
  /** Each sync of the write-ahead log takes 50 to 500 ms. */
  SLOW_DISK,
  /** The process runs for 10 ms of each 100. */
  THROTTLED_CPU,
  /** A node loses 5% of its packets, in both directions. */
  PACKET_LOSS,
  /** A matching node's maximum heap falls to at most 48 KiB, which its books may exceed. */
  FULL_HEAP,
  /** Every node of one zone loses power at once. */
  ZONE_POWER_LOSS,
  ZONE_PAUSE,
  /** The nodes of one zone reach each other and the clients, but no other node. */
  ZONE_ISOLATION,
  /** One event loop of a node stops, while its other threads run. */
  LOOP_STALL
}
