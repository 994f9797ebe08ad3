# From a gateway's batch to the book

## Problem

Entries, streams and admission took 917 ns for a request of `open` on three replicas, and the epochs 121. The targets were 400 and 70.
A third of the 917 was the leader's admission, a sixth the decoding of rows, and a ninth the check of the send order.

All figures are from a shared machine with a load average of 10 to 40. Identical copies of a build differed by up to 10% in
`BuildComparison`, so most steps were judged by their share of the samples beside unchanged stages, in one profile each.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| An epoch's fills are two words each, not five varints | Samples of the epochs for 100 of the book and the event log | 6.7 | 2.5 to 3.7 |
| | Netting a fill, ns | 93, 91 | 64, 69 |
| A row takes three loads and no zigzag; a stream's slot is its alias; an ordinary request passes one test | Samples of the stage, likewise | 35.5 | 30.3, with the gateways' fixed-width records |
| Rows omit the bits that an entry's instruments share, and an original ID has its own width | Bytes for a request of `open`; `quoting`, with 20 in an entry | 11.3; 12.4 | 10.5; 11.2 |
| One window of admission spans all links | Building an entry, as a share of applying, in windows of 4 and of 32 | 11.3% | 9.2% |
| The row loop is one method, the engine caches limits and the day, and a fill copies no aggressor | Samples of the stage and the epochs, likewise | 31.5 | 29.0 |
| An incoming order's fill needs no `Trade` | `Trade` and `TradeRecorder`, of all samples | 1.4% | 0.6% |
| A leader keeps up to 65,535 aliases | Time with 40,000 streams | 1.00 | 0.89 |

The first three changes together (`d0e8c9ff`) took 0.97, 0.98 and 1.05 of the whole benchmark's time in `open`, 0.95 to 0.98 in `quoting`,
and 0.96 to 0.99 with text IDs. Copies of the old build took 0.98 to 1.00.

**The targets are missed.** These shares suggest about 700 ns and 75; the whole cluster was not measured. The window's gain did not show in a
cluster on 12 CPUs, whose median latency of 15 to 26 ms made the batches large anyway.

## Wrong guesses

- **That the CPU would hide the misses of aliases and streams,** since only a predictable branch depends on them. Without the preloading loops, two
  methods took 3.3% of all samples, and the stage's share fell only from 35.5 to 33.6. The loops are back, and rows have one length for them.
- **That an ordinary request has its day from the session.** The load generator names the day, so the first test passed none of its requests.
- **That few requests are stored whole.** With 40,000 streams most were, because a leader forgot its 4,096 aliases. Each then also moved its stream to
  another slot, which took 10% of all samples against 2.7% for the old hash table. Such a request now moves nothing, and aliases are forgotten by their rate of use.
- **That the node's compiler options cost much.** With trap limits of 1 and after a mixed warm-up, the benchmark took 1.04 and 1.06 of the default's time, whose
  copy took 1.04. `-XX:InlineSmallCode=8000`, which inlines more of the engine, took 1.08 and 1.09. The JVMs took turns on the same CPUs.

## What is left

The machine code has about 190 instructions for a row, 200 for admission and 300 for the engine's checks, and few of them stall. Most load a field of a
per-shard object, check a bound or save a register. Halving that needs one flat state for the book, the history and the engine together.

| Option | Why it was not built |
|---|---|
| The alias and the decided sequence in one cache line | Preloading the streams is 0.6% of the samples. Rows are decoded ahead of their decisions, so it needs a write-back at each redefinition, eviction and snapshot. |
| The leader applies what it decoded at admission | A row now decodes in about 15 ns, and the replica's aliases must advance anyway. |
| `Long.expand` for a row's fields | About one instruction less for each, and slow on CPUs other than x86. |
