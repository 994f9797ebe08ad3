# The client's retries and per-session state

## Problem

One connection's requests for an instrument must apply in send order across refusals, leader
changes and gateway failovers, and a result must never claim "did nothing" falsely. The load
generator needs about 0.3 µs a request from the same code, and 40,000 sessions in one process.

## Retrying in order

These options were reasoned through, not measured.

| Option | Verdict |
|---|---|
| Resend each refused request at once, and keep sending new ones | Rejected. A new request always follows one that will be refused, so under steady load every request needs two attempts from then on. |
| After a backoff, resend the whole window | Rejected. A shard that is busy for 10 s would get 16,384 requests from each session 200 times. A file with many duplicates would take quadratic time, since a duplicate behind a gap is answered but leaves a new gap. |
| Go-back-N that probes with one request, and grows eightfold each round trip | Chosen. A test bounds it: 1,000 requests against a shard that is busy for 5 s take fewer than 2,200 attempts. |

Probing has a cost: a request behind the probe could time out without a try of its own, and a
cancel would be reported busy although cancels always pass. So each expired request gets a last
attempt without *requires predecessor*. That is safe once no predecessor will be retried, and the
last attempts stay pipelined.

## Resuming within an epoch

Buffering an epoch's nets until it is complete would need memory for all its rows. The cursor
counts the delivered nets of the current epoch instead, which relies on the ledger's fixed row order.

## Per-shard state

Method: one thread, a connection that discards its frames (no socket, no TLS), 2,000 requests in
flight, sessions and 2,400 instruments drawn uniformly, 64 shards. The time covers submitting,
encoding, decoding the result and the callback. JDK 25 with G1, on a shared 32-core AMD EPYC at a
load average of 9 to 25, so the figures are noisy. The variants alternated three times; each range
covers six warm rounds of 3M requests.

| Sessions on the loop | A sender kept for each session and shard | Senders pooled while idle |
|---|---|---|
| 32 | 153-237 ns | 175-256 ns |
| 256 | 196-393 ns | 252-311 ns |
| 40,000 | 1,891-2,856 ns | 1,405-1,620 ns |
| Heap per session at 40,000, after use | 8.1 KB | 1.6 KB |

Pooling was chosen for the memory, at a cost of perhaps 25 ns with few sessions. With 32 and 256
sessions it allocates 0.00 bytes a request once warm.

Wrong guess: that the senders caused most cache misses at 40,000 sessions. Pooling saved only about
30%. A request still touches the session, link, router, two arrays and the sets of unknown requests,
each a separate object. Flattening those is untried.

The answer to a logon is 40 KB with 2,400 instruments, or 1.6 GB for 40,000 sessions. So a logon
carries the digest of the cached list, and the sessions of a loop share one copy.

## Flat queues for healthy shards

The pooled senders above were fast in a benchmark of their own. In the real load they took about 27%
of the samples (`open` at 1M/s, overloaded), because socket traffic evicts them between a request and
its result.

Almost always, a shard answers a session's requests in order and finally. So each session now has 16
bytes for each shard, naming a FIFO queue in two arrays of the loop (adab3e1). A result reads the
queue and a 16-byte link. The terms are in the second array, which only a failure reads; for that,
`onResult` lost its request parameter. Anything irregular moves the queue to a `ShardSender`, whose
retry logic is unchanged, and back once it is steady. The pools are gone, so failures allocate.

| Step | Share of the load's samples in queue words and links |
|---|---|
| Pooled senders, windows and requests | 27% |
| Flat queues | 12.5% |
| Load a session's queues and their ends together when the loop turns to it, and submit a session's requests together | 4 to 8% |

Wrong guess: that 64 KB of links would stay in the L2 cache. They did not, and each result waited
about 230 ns for its link until the second step.

## A backlog larger than the gateway's limit

A gateway takes 16,384 unanswered requests from a session for a shard. The load allows far more to be
pending, so after a stall its window grew past that limit, was refused, and started again at one. The
client now keeps the excess (88ac89b). With 2 connections and 4 shards at 400,000/s, and the gateway
paused for 0.8 s, in two alternating pairs:

| | Refused requests | Ack p99 (ms) |
|---|---|---|
| Before | 311,322 and 363,676 | 893, 926 |
| After | 0 and 0 | 786, 786 |

That commit's message also blames the gateway's limit on refusals. That guess was wrong: for a
credential of all firms, the limit is 12.8M a second.
