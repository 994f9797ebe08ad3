/**
 * A shard's history. {@code ShardHistory} is its entry point.
 *
 * <h2>Event log</h2>
 *
 * <p>Events are numbered by the shard's report sequence. A fill takes two sequences, the
 * aggressor's first, or in an auction the buyer's. A bust takes two as well, and a number among the
 * shard's fills; the leader finds its fill with {@code FillLocator}. A rejection takes one but has
 * no report. Block {@code n} holds the events whose first sequence is from {@code 1024 n} to {@code
 * 1024 n + 1023}, so a sequence or an order ID locates its block without an index.
 *
 * <p>Blocks are stored in a block log named {@code events}, 32 at a time. The open block, the last
 * 64 and any that are not written yet are also in memory. A block starts with a version byte, its
 * first sequence and the shard's fill count so far, and decodes alone. Every event has the time of
 * its log entry.
 *
 * <h2>Searches and verdicts</h2>
 *
 * <p>The ID that a cancel or a replace names is looked up too, unless its order is live. A search
 * runs on the event loop if the page cache has its files, and up to one request in 16 needs one
 * ({@code IdSearches}). While a request waits for a worker's search, so do the later ones of its
 * stream for that shard, and the searches of the next 4,096 run meanwhile. Other streams go on.
 * Timing never changes an answer.
 *
 * <p>The leader's answer for a request is its <em>verdict</em>, and is stored in the log entry, so
 * that the replicas need no lookup. The entry omits the common verdict: the request's own ID is
 * new, and the ID that it cancels or replaces has been used. From cluster version 3 on, a retry,
 * cancel or replace of a request in flight, or of a hot shard's recent one, <em>refers</em> to it
 * by its distance in the log. The leader compares the two exactly, and each replica keeps the
 * results of its last 65,536 requests.
 *
 * <h2>Queries and reports</h2>
 *
 * <p>A cancel, a replace and a continuation are also indexed under the order's ID, unless they are
 * in one of the four blocks from its acceptance on, which a query reads anyway. The last event of
 * an order that is not live gives its final state. If that event left it resting, it was filled in
 * full, so passive fills need no index entry. A query by order ID also finds a live order this way:
 * the last event gives the client order ID under which the book holds it.
 *
 * <p>{@code ReportGenerator} turns events into reports for both the live feed and pages.
 *
 * <h2>Snapshots and back-pressure</h2>
 *
 * <p>A snapshot's state holds the counters, the open block, the highest IDs, the open span and the
 * active table. These bytes, and those of every file, depend only on the log. The list of files
 * also depends on which merges have finished. The tables, and the resting orders, are packed into
 * columns for each 1,024 rows. {@code HistoryLayout} has the sizes that decide the bytes, and a
 * snapshot with other sizes is refused.
 *
 * <p>A shard stops applying requests while 4,096 blocks are unwritten or more than 8 merges are
 * due.
 *
 * <h2>Trading days</h2>
 *
 * <p>Each day can use a key once. A request selects the earliest use from its own day on and,
 * unless the caller named that day, otherwise the latest earlier one. Each close stores every
 * firm's highest IDs, so those of the last archived day bound all archived IDs.
 *
 * <p>The log entry that archives a day hides its blocks from every lookup at once. Its files are
 * dropped when queued reads have finished, and deleted after the next snapshot.
 */
package com.rivanne.history;
