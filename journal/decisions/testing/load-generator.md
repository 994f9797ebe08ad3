# The load generator and its verifier

## Problem

A burst has 270M requests and about as many fills. The generator must verify all of them in bounded
memory, on cores that it shares with the cluster. The budget was well under 1 µs of CPU per request.
**It is missed**; see the measurements.

## Decisions

**Each event loop owns its firms outright.** Nets are by firm, so a loop compares its own fills with
its own nets. Only the fill sequence of an instrument spans loops, and its digests are merged once,
at the end.

**Linear digests instead of netting.** Recomputing nets would need a map of up to 600,000 rows for
each open epoch. A sum of `weight(firm, asset) * change` needs one long. Gaplessness uses a
telescoping sum of hashes, also one long.

**When to forget an order.** A cancel's result can overtake an earlier fill of its order.
Subscribing to order events would settle this, but adds a report for every request and so changes the
benchmark. A grace period gives false alarms during a failover. Instead, a later order's ID, which
contains its report sequence, is a barrier that the report streams must pass.

**Invertible IDs.** A fill for an unknown ID is either a bug or an order of an earlier run. Every ID
scheme, the random ones too, can be inverted to a counter, which tells the two apart without a table.

## Measurements

All on 32-vCPU AMD EPYC virtual machines.

Generator, tracker, digests and histograms alone, on one thread with synthetic answers: 16M requests,
250,000 resting orders, 10,000 firms, ParallelGC. CPU ns per request in three alternating rounds. The
machine was shared (load average up to 27), and four variants ran at once.

| Order table | Huge pages | One fill per request | `quoting`, no fills |
|---|---|---|---|
| `Long2LongHashMap` | no | 643, 544, 708 | 897, 681, 831 |
| `Long2LongHashMap` | yes | 610, 684, 684 | 754, 641, 780 |
| `OrderIndex` | no | 542, 469, 391 | 628, 785, 917 |
| `OrderIndex` | yes | 517, 523, 549 | 584, 634, 612 |

The map's `put` took 27% of the samples, as one cache miss per order, which led to `OrderIndex`. For
`quoting` the gain is within the noise; its time goes to misses on the pooled request records.

The whole process against a real cluster, with client library, TLS, 256 connections and 8 threads, on
an otherwise idle machine: commit 1866302, `load open --rate 1000000 --duration 12 --timeout 12`.

| Run | Achieved rate | User cores | System cores |
|---|---|---|---|
| 1 | 730,000 | 4.4 | 1.7 |
| 2 | 831,000 | 4.8 | 1.9 |
| 3 | 846,000 | 5.2 | 2.1 |

That is 6 to 7 µs per offered request. The cluster was overloaded, so up to 3M requests were pending
and retries are included. None of these runs, nor three at 2,000,000/s, drained within the timeout,
so none was verified. On the shared machine, one run at 400,000/s held and was verified, at about 4
cores; the next one at that rate did not drain.

In a profile under overload, about 30% of the Java samples were accesses to `RequestPool`, and about
20% to the client's per-shard senders and windows. [edge-cpu.md](../performance/edge-cpu.md) continues from here.

## Wrong guesses

- A limit of 2,048 requests per loop iteration looked generous. With one thread and 256 connections on
  a busy machine, the rate stayed near 110,000/s with only a few thousand requests pending. The limit
  is now 32,768, and the default thread count is higher.
- Opening 10,000 connections at once from one thread never finished. Each loop now has 32 logons in
  flight.
- A run that timed out while draining also reported wrong nets, for an epoch that was merely
  incomplete. The digests are now compared only when all answers are in.

## A table that the ID indexes

Even with prefetching, a request cost about eleven cache lines from memory: a bucket, a pool
reference and a 2.5-line object for the request, its result, two fills and its removal. In a profile
of `open` at 1M/s, overloaded, the pool and the index took about 20% of the samples.

| Option | Verdict |
|---|---|
| Put a pool index in the low bits of each ID | Not built. IDs grow by three bytes, which changes the bytes that the venue keeps. |
| Open addressing with the records inline | Not built. An insertion still misses, and deletion moves records. |
| A telescoping digest of remaining quantities | Not built. It needs no lookup, but cannot see a fill after a cancel, and cancels need the records anyway. |
| One counter for the loop, whose low bits are the slot; it skips occupied slots | Chosen (1b8daaa) |

Insertion is sequential, a lookup is one access, and results and aggressive fills find their records
among the newest. Only a passive fill and a cancel of an old order miss. The checks are the same exact
ones. Ended orders expire by generation number, without a visit. Resting orders are a bitmap, which
`any` cancels probe at random.

The flow changed in one respect: a firm's `sequential` IDs now rise with gaps. That cannot help the
venue. The table's gain by itself was not measured, because the logon message changed before I ran
the comparison. In the next profile it took about 11% of the samples, and it is still the largest
item in Java. Records are not aligned to cache lines, so most accesses load two; aligning them is
untried.

**A test that passed by luck.** The new random draws made the 1,000th fill of `LoadRunTest` a
self-trade. That nets to zero in any epoch, so moving it to another epoch planted no error. The test
now counts only fills between two firms.
