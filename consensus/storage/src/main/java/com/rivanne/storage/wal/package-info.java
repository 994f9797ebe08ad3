/**
 * A node's write-ahead log.
 *
 * <h2>Overview</h2>
 *
 * <p>Each event loop submits records through its own {@code WalAppender}. One thread writes what
 * arrived during the previous write as one <em>batch</em>, with {@code O_DSYNC}, and with {@code
 * O_DIRECT} where the file system has it. A failed write stops the node.
 *
 * <p>The log is a chain of 16 MiB segment files, which are written in advance and reused, so that a
 * burst overwrites allocated blocks. A segment is reused once a snapshot covers every group's
 * entries in it. When the log exceeds 512 MiB, the groups that hold up the oldest segment are asked
 * for a snapshot.
 *
 * <table>
 *   <caption>Overview</caption>
 *   <tr><th>Class<th>Documents
 *   <tr><td>{@code BatchHeader}, {@code BatchLayout}, {@code WalRecord}<td>The bytes of a batch and
 *       of its records, and the earlier versions
 *   <tr><td>{@code SegmentPool}, {@code LiveSegments}<td>When segments are created, reused and
 *       deleted
 *   <tr><td>{@code WalScrubber}<td>How a running node finds damage, and rewrites the log from
 *       memory without a peer
 *   <tr><td>{@code WalRecovery}<td>How a start tells a torn write from damage
 * </table>
 *
 * <p>An invalid last batch is a torn write, and is overwritten. An invalid batch before a valid
 * header is damage. A damaged log is set aside as a whole: its files get the suffix {@code
 * .damaged}, and the node starts with an empty WAL and catches up from its peers.
 *
 * <p>Corruption that leaves no later header, such as a bit flip in the last batch, looks like a
 * torn write, and a restored backup looks intact. Neither reaches the batch of the sync record, so
 * both make every replica suspect.
 */
package com.rivanne.storage.wal;
