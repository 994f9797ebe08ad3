# Packing history once, or lazily

## The problem

All three replicas pack the same blocks, and a block repeats the requests that the log has just written.
After [packing became cheaper](masked-blocks.md), the [earlier estimates](event-log-cost.md#packing-once-or-not-at-all) for avoiding this were measured.

**No design replaced today's.** One saves about 1% of a request's CPU time, and two only postpone work.

## The prototypes (`21a7516e`)

`PackingPrototype` runs in `ShardBenchmark`. The replayer does each design's work for a complete block, and takes the payload from the recorder's shards.
`HistoryDesignCosts` measures what that leaves out: sending blocks, and reading a block's entries from a shared log.
Neither has a protocol between replicas, a retained log, or the join of outcomes with entries. So the gains are upper bounds, and the read times lower bounds.

`OPEN` on a busy machine, with three seeds. Today's apply took 660 to 720 ns.

| Design | Apply time | Bytes for a replica | Reading one block |
|---|---|---|---|
| Each replica packs | 1 | 13.6 | 2 to 17 µs from the page cache, and 56 to 63 from the disk |
| One packs, and all hash their rows | 0.91, 0.95, 0.96 | 13.6, and 27 sent in all at 0.8 ns each | The same |
| Blocks omit what the log has | 0.92, 0.93, 1.03 | 5.6, and 13.6 more when they are merged | Also 16 entries: 40 to 150 µs cached, and 690 to 990 from the disk |
| No blocks until later | 0.82, 0.83, 0.86 | 0, and 13.6 later | A replay from a book snapshot |

## Why each lost

- **Once for each shard** saves about 135 ns on three replicas, less 22 for the transfer, of about 10,000. It saves no disk bytes and adds 8% to the network's.
  A fault while one replica packs would reach all three copies, where today `audit` finds it. A follower must also keep 39 KB of rows for each block until the payload arrives.
- **Outcome blocks** write 24 B less during a burst, but 17 B more over a whole run, and the merge packs every block anyway.
  Without a merge they do save 24 B, but the shared log becomes permanent, a read takes over ten times as long, and snapshots, backups and archives must extract a shard's entries.
  An entry also does not decode alone: a block's requests use about 150 stream aliases, whose state the block would have to store. The 5.6 B leave that out.
- **Lazy history** saves 90 to 130 ns a replica during the burst, and then repeats the whole apply. Until then an old retry waits for a replay.

Outcome blocks become worth building if a disk cannot take a burst's bytes but has idle time afterwards.

## Wrong guesses

The earlier entry expected outcome blocks to win, with 60% of the packing saved. They save about 40% in two runs of three: links and restated orders remain, and the instruments must still be resolved.
