# Restores shared order IDs after recoveries

## Problem

A restored shard started at a sequence that its clock gave. A recovery then added a gap of 2^36, which is 6 days of
that clock, so a later restore could land in the recovered shard's sequences. An offset of 2^47, strides of 2^42,
reserved gaps and a first round of 16 each moved the collision, to 6 days, 55 days or 11 months.

All of these rationed 48 bits, "the protocol's limit". That was a misreading: the 48-bit field of packed
requests and results holds the *request* sequence. A report sequence is limited only by the order ID, to 53 bits.

## Options

| Option | Result |
|---|---|
| Only the clock, also for recoveries | Separates restores, but `recover` would reuse IDs after a clock fault. Today it needs no clock. |
| A faster clock in 53 bits (2^22/s) | The gap shrinks to 4.5 hours of the clock. The same bug, less often. |
| A random start | No order, and only a probability. |
| One period of 2^48 for each round | Exact, but every restore uses up one of 31 periods. |
| The next sequence beyond the gap that equals the clock modulo 2^48 | Exact. A round takes a new period only within 3.2 days of the previous one. Chosen. |

No history is now ahead of the clock within its period, so two starts differ by the time between them. A recovery
skips a whole period for each round that its survivor has missed, because that round's time is unknown. The clock advances 250,000
sequences a second instead of 131,072, and starts above 2^48, where no earlier release has been. After 30 periods a shard
skips only the gap.

Order IDs after a restore now always exceed 2^53. A run on real processes showed that `order submit` printed them as JSON numbers, unlike lists.

## A second bug

Loading a snapshot called `advanceTime`. A snapshot from between the restore's entry and the next entry with a time therefore skipped the
pending range by its own old time, before the rest of the history was loaded. The existing test had a snapshot without a time.
`SequenceGapsTest.shouldNotSkipByTheTimeOfASnapshot` fails on release 0.3.0.
