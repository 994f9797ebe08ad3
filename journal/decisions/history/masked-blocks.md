# Event blocks packed by bit masks

## The problem

At 2.4M/s of `open`, the event log took 934 ns of a request on three replicas, the most of any stage. Packing took 665 of them.
The goal was 100 ns a replica for recording and packing, with no more bytes and no slower reads.

**The CPU goal was missed.** Packing takes about half its former time, recording is unchanged, and the bytes are about equal.

All figures are from a 2.1 GHz virtual machine with load averages of 30 to 75, where one build's times varied twofold.
So every comparison alternates within one JVM. The stage was not measured again in a cluster under `open`.

## The design (`3e78a862`)

- A word holds several wide fields, and one `Long.compress` drops the bit positions that do not vary. A request has 5.4 words instead of 15 values.
- Heads and references are packed in separate short loops, so no branch depends on the order of events.
- A reference finds its order by sequence, in a table of row offsets. It is still compared with that row field by field, so a book that changed without an event is stored as it is, and shows in the digest.
- A key refers to its firm's previous key by distance, so a reader needs no hash table.

`BlockCodecBenchmark`, version 2 and then version 4, for each request of a block. Times are ns, as ranges of three runs:

| Traffic | Bytes | Pack | Decode | Scan for an ID | Find a request |
|---|---|---|---|---|---|
| `OPEN` | 13.67, 13.47 | 128-130, 64-77 | 157-233, 101-146 | 4.8-8.0, 3.9-4.3 | 43-61, 19-31 |
| `QUOTING` | 9.06, 8.76 | 60-61, 37-38 | 87-94, 61 | 4.8-5.2, 3.0-3.6 | 31-32, 23-34 |
| `RANDOM_IDS` | 20.82, 20.69 | 115-123, 61 | 144-224, 101-109 | 4.8-6.4, 2.6-4.0 | 43-53, 17-27 |
| `TEXT_IDS` | 21.83, 19.72 | 155-162, 106-134 | 222-244, 180-203 | 9.4-13.7, 6.4-7.7 | 49-73, 33-48 |
| `DEEP_SWEEPS` | 15.25, 15.33 | 100-106, 58-61 | 142-154, 86-110 | | 38-39, 27-33 |
| `WIDE_BOOKS` | 16.39, 16.42 | 96-99, 57-58 | 134-135, 91-92 | | 35-46, 33-34 |

The whole apply in `ShardBenchmark`, `3e78a862` against its parent, with two copies of each:

| Traffic | Ratios | The parent's second copy |
|---|---|---|
| `OPEN`, three seeds | 0.91, 0.89; 0.91, 0.90; 0.92, 0.89 | 0.98, 1.00, 0.99 |
| `QUOTING` | 0.98, 0.93 | 1.03 |
| `TEXT_IDS` | 0.95, 0.94 | 1.04 |
| `RANDOM_IDS` | 0.93, 0.94 | 0.98 |

`Long.compress` is one instruction on Intel since Haswell and AMD since Zen 3. Elsewhere it is much slower, which was not measured.

## Options

Gains are shares of the packing time of `OPEN`. The dropped variants were throwaway patches.

| Option | Result | Verdict |
|---|---|---|
| A first packer, which copied each order into a table and appended through column objects | 68 ns against 107. Its loop over heads had 170 instructions, half of them field loads, range checks and spills. | Replaced by short loops over local arrays: 64 against 120 |
| Counted loops over the references | 1 to 3% | Kept |
| Patches found by groups of four, without a branch | 1 to 3% | Kept |
| Wide IDs without a branch | 1 to 3% | Kept |
| Masks without their zero bytes | 0.11 B | Kept |
| Text compared and copied by words | `TEXT_IDS`: 0.69 of version 2's time, within the spread of 0.60 to 0.71 before | Kept; **no gain was demonstrated** |
| A scan that follows one firm's keys | 13 ns to 4, and 22 to 7 for text. Decoding all keys had made a scan twice as slow as in version 2. | Kept |
| A bitmap of patches; one loop for links and codes; four words in a store; contiguous samples | Within 3% | Dropped |
| No branch on a market order, a new instrument, its first fill or its first restated price | From 1% faster to 2% slower each, and up to 8% slower on `QUOTING` | Dropped |
| The recorder refers to the request and the passive ID, instead of copying them | Apply time 0.94, 0.96; 0.98, 0.99, where the second copy had 1.00 and 0.96 | Dropped: unclear, and callers reuse the holders |
| `-XX:-UseFPUForSpilling`, as C2 spills these loops to vector registers | The apply was 5 to 10% slower, and equal with `-XX:-UseCountedLoopSafepoints` | Dropped |
| Blocks of 2,048 and 4,096 sequences | Events 13.2 B to 12.2 and 11.4, spans 1.1 to 0.8 and 0.6. Apply time 0.97 to 1.04. | Dropped: each lookup reads two or four times as much, and existing shards need a switch point |

## What is left

A block of 350 requests of `OPEN` has about 4,700 B: 1,530 of keys, 1,550 of restated orders, 690 of terms, 570 of kinds and 240 of links and codes.
Fewer bytes need larger blocks, references into other blocks, or entropy coding, and each slows reads.

In `ShardBenchmark` on the busy machine, packing takes about 110 ns and recording about 70. Both profiles are flat.

Appending blocks is 38% of the workers' time in `open`, and 21% in `all-firms`, where index runs take 41% and snapshots 29%.
Most of it is the kernel's page cache. By the profile, direct writes could save about 30 ns of a request and the copy that joins blocks about 6, so neither was built.

## Wrong guesses

- I estimated 215 instructions for a request. The first packer had about 600: C2 reloads and checks every array that a loop reaches through a field.
- I took a block's shortest time of twenty for its cost. The mean on a busy host is nearly twice that.
- My first scan benchmark sought a firm that no block had, which hid what a search pays.
