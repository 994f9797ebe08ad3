# Isolating slow and flooding clients

## Problem

Shares by credential kept a flooder from taking all queue space, but the queues were FIFO. Up to 32,768
of its requests from each gateway loop stood ahead of everyone else's. On a real cluster, one firm's
flood raised another's median order latency from about 3 ms to over 100 ms.

## Options

| Option | Outcome |
|---|---|
| A fixed request rate for each credential | Not built: the right rate depends on the machine and on the cost of the requests, and it refuses work on an idle shard |
| Round-robin between credentials in the gateway only | Not built: the backlog stands in the leader's log, behind the point where the gateway could reorder it |
| A small window only while another credential is active | Not built: the victim may be on another gateway, and its first request already finds the backlog |
| Fair queueing in the leader | Not built: it needs the credential in each batch and a cap on the entries in flight, both on the hottest path |
| A window for each credential, weighted by its fraction of the firms | Chosen |

A window limits delay, not rate, so it adapts to slow requests such as cold duplicates. Weights follow
from the configuration, so gateways need not agree on anything. A credential for all firms, which the
load generator uses, keeps the old window of 32,768. Below the window, a request costs one check of an
empty map and one comparison more; that cost was not measured. The price is that one firm gets at most
512 requests per round trip on one loop and shard, even if the shard is idle.

Work that no window bounds (refusals, heartbeats, logons, past reports) has a token bucket for each
credential. An accepted request never reads the clock.

## Measurement

`FloodBenchmark`, with one shard and one gateway loop. The builds differed only in the gateway's jar,
and ran alternately, three times each. The machine was shared, at a load average of 49 to 96 on 32
cores, so the p99 is mostly noise. Times are the quiet firm's, in ms. None of its orders was refused.

| Flood | Before, p50 | Before, p99 | After, p50 | After, p99 |
|---|---|---|---|---|
| None | 2.7-4.7 | 11-22 | 3.2-3.5 | 17-48 |
| New orders, 4 connections | 105.6-152.0 | 285-341 | 3.6-9.0 | 14-64 |
| Duplicates of random old orders, 4 connections | 112.5-117.9 | 219-588 | 4.8-8.4 | 21-29 |
| Queries for random old orders, 4 connections | 10.5-18.0 | 28-68 | 7.1-9.8 | 29-40 |
| Heartbeats, 4 connections | 9.3-11.5 | 22-36 | 2.4-3.9 | 12-18 |
| Orders from 4 subscribed connections that never read | 2.0-3.0 | 228-273 | 2.3-7.3 | 8-61 |
| 32 subscriptions from the beginning, renewed every 200 ms | 32.3-41.6 | 139-157 | 9.8-14.5 | 59-74 |
| 32 connections that reconnect at once | 5.3-8.0 | 22-98 | 6.3-9.9 | 39-49 |

Reconnects did not improve. The logon limit applies only after the TLS handshake, which probably is
most of the cost. Moving handshakes off the loops is the next thing to try.

## A wrong guess

The first version assumed that one page in flight for each shard bounds the cost of old cursors. It
measured 30.4 ms at the median, against 28.8 ms before. A page is read once, but encoded for each of
the 32 subscriptions that share it. Live reports multiply in the same way. Both now count against a rate.

## Bugs found by reading

Each has a test in `FloodIsolationTest` that fails without the fix.

- A shared page started at the oldest of the nearby cursors. A firm that kept subscribing from older
  cursors could keep every page from reaching another firm's.
- A nets cursor in the future, sent before the ledger first answered, started a poll that never ended.
  No session of that loop could then catch up on nets.

## Memory

Client buffers were bounded for each connection only: 65,536 incomplete frames of 1 MiB, and up to
512 KiB of spare capacity each. A smaller frame limit would not have bounded the spare capacity, so each
loop has a budget instead. It is updated only when a buffer has grown.

## Fuzzing

Each of 17 targets ran for 60 s on the shared machine: from 2,285 inputs for a whole gateway session,
which starts three simulated nodes for each, to 1.2 million for cursors. That is shallow.

| Finding | Found by |
|---|---|
| A feed update that names firm 2^31 - 1 stopped a matching node | A seed input, written after reading the filter |
| A credential file that is not UTF-8 gave the message "Input length = 1" | The seeded mutations |
| An unlisted instrument in a query result ended the client with an index error | Jazzer, after 88 inputs |
