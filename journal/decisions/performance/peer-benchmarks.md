# Running the peers under our method

The design rested on runs of Aeron Cluster and SOFAJRaft that did not count the time to fill a batch.
That favours large batches, so their rates could not be compared with ours.

## Harness

One sender serves both libraries. It keeps each order's scheduled time, and the state machine answers
with its count of applied bytes. The count is cumulative, so no correlation table is needed, and a
lost or repeated batch shows as a run that does not drain or as a surplus. Orders have 20 bytes
instead of the earlier 40, in the peers' favour.

## Tuning

Single runs of 7 s after 5 s of warmup, on a 32-core AMD EPYC VM that ran nothing else.

| Peer | Orders/s | Setting | p50/p99, ms | Cores |
|---|---|---|---|---|
| Aeron, 1 group | 5M | Log stays in the page cache | 2.3/21 | 12.8 |
| | 5M | Log evicted (chosen, and in the rows below) | 1.5/4.9 | 11.3 |
| | 5M | 40-byte orders, 32 in a batch | 1.3/12 | 12.2 |
| | 10M | | 4.0/51 | 12.2 |
| | 10M | Three threads for each media driver | 1.8/24 | 20.2 |
| | 15M | 16 MiB terms; achieved 12.8M/s | 700/1,065 | 11.6 |
| SOFAJRaft, 64 groups | 3k | No batching delay | 2.3/7.3 | 10.9 |
| | 300k | Batches wait 4 ms | 20/40 | 21.1 |

The dedicated driver halved the latency at 10M/s but still missed the limit, so it stayed an option.
It was not tried between 5M/s and 10M/s, where it may raise Aeron's rate. Only one setting of Aeron
with 64 groups was measured.

## A wrong guess

Groups first shared each server's five UDP ports and differed only by stream IDs, to keep the driver's
poll set small. Two groups worked, but 64 never accepted a session. With nine, the error buffers held
thousands of `Address already in use`, and most elections stayed unfinished. Each group now has its
own ports. Aeron writes such errors to its mark files, not to stderr.
