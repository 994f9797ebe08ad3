# Packed event blocks

## The problem

At 3M requests/s, `6b81d4e` wrote 133 B of new disk blocks for each request, and a 90 s burst outran the disk. Varint
event blocks were the largest part, at about 25 B on each of three replicas. The goal was 15 B, at no more CPU time on
the event loop and preferably half.

**The bytes were reached and the CPU goal was not.** Recording and packing together cost about twice the varint encoder.

## Options

| Option | Result |
|---|---|
| Rows on the loop, and columns packed for a whole block | Chosen. 13.8 B against 26.2 B on the same events of `open`. |
| Varints with links to orders of the block | Not built. A prototype stored 19 B in blocks six times as large. It is the next thing to try if CPU time matters more than bytes. |
| A stream of bit codes | Not built. The open block would stay a prefix, but its IDs could not be scanned alone. |
| Larger blocks | Not built. A sequence locates its block by a shift that is fixed for a shard's life, and lookups would slow down. |
| Pad the open varint block when cluster version 2 starts | Built and dropped: it changed the order IDs that the stored cluster of `6b81d4e` expects next. That block is now completed as varints, with one new tag for the time. |

The format's ideas (links, the last passive order as a two-bit link, ID changes by firm, patches as nested columns) were
not measured alone. The varint encoder has to stay: replicas upgrade from different snapshots, and each must replay old
entries into the bytes that the others hold. A digest that ends inside a packed block packs that prefix again.

## CPU time

`BlockCodecBenchmark`, warm caches, on a busy machine, so each block's shortest of ten passes. In ns for each request:

| | Encode | Decode | Scan the IDs |
|---|---|---|---|
| Varints | 53 to 57 | 51 to 62 | As decoding |
| Packed | 12 to 17 for rows, and 93 to 97 to pack | 94 to 103 | 17 to 18 |

Storing four narrow values at once and holding the columns in fields gave 94 against 97 ns, which is within the noise.
A minimum in two chains had no usable reading. All three were kept. The profile is flat: a request has about 16 values,
and each is stored and then read in three or four passes.

One run each of `open` at 3M/s for 14 s on 32 cores, with the switch of commit `b8ed61d6`. Both were overloaded, with
165 and 79 s of steal time. Samples are of one matching node over 6 s.

| Packing | Loop samples | Rows | Packing on loops | On workers | Achieved | Log sync, mean |
|---|---|---|---|---|---|---|
| On the loop | 23,003 | 303 | 3,437 | 0 | 2.78M/s | 3.9 ms |
| On the writer, or the loop while 16 blocks are unwritten | 20,336 | 373 | 1,228 | 2,448 | 2.76M/s | 6.1 ms |

The varint encoder had 6.2% and 8.1% of the loops in two earlier profiles. Packing on the loop has 16%, or about 220 ns.
So the writer packs. It was often more than 16 blocks behind, and the limit is now 64, which was **not measured**. The move
did not raise the rate in this pair, and it adds about a core to workers that have few.

## Wrong guesses

- I expected one tight pass to be cheaper than varints written between cache misses, and estimated 60 ns. It takes 95 ns
  warm, and twice that in the cluster. I landed the format before measuring its CPU time.
- I did not expect decoding to double. Lookups that scan only the IDs gain, and pages and audits lose.

## Disk

The same runs, in bytes for each request over all nodes:

| | Bytes |
|---|---|
| Stored: events about 39, the ledger about 16, the index and spans about 7, snapshots about 4 | 67 |
| Written in the background by matching nodes | 82, 80 |
| Written in the background by ledger nodes | 24, 24 |

So 133 B fell to about 105, not to 80. Matching nodes write about 30 B more than they keep, which is snapshots, index merges and
pages that a sync writes twice; these were not separated. The snapshot schedule, the ledger's format and the pacing of
background writes are unchanged.

## Reversed: the loop packs

Once the loops polled, all workers shared six CPUs. With packing on the writer, background threads took 1.4 cores at 1.2M/s
and 2.1 at 2.4M/s, log syncs took 5 ms on average, and 2.4M/s collapsed. With packing on the loop they took 0.6 and 0.8
cores, and 18 loops were half busy. Each figure is one run. `f20ee213` removes the writer's variant; see [polling](../performance/polling.md).
