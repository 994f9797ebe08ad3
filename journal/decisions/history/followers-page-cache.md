# Followers keep their blocks in the page cache

## Problem

A block log drops its pages unless it is [read more often than written](../matching/retry-costs.md). Only a leader searches for retries, so its followers dropped everything.
Under load the balancer transfers a leadership every 0.4 s, and a pause or a slow node moves a third of them at once. Each new leader then held a stream for a read from the device
at every old retry, on ten workers for each node and behind the writes of the burst.

In a run with 2% retries of any age at `f1030364`, the largest shard fell from 300,000 requests/s to under 50,000 and stayed there. In a second run, whose first 33 s had no old retries, no replica had its pages.
Once those began, the device read 180 to 280 MB/s, and large shards served 20,000 to 30,000 requests/s.

## Options

| Option | Verdict |
|---|---|
| Each replica sees the leader's verdicts, and keeps its pages while they repeat old requests | Chosen. No message and no format changes. |
| Never drop pages | Not built. [Dropping them](../performance/three-million.md) saves other flows the cost of fresh pages. |
| No transfers of a shard that searches | Not built. Failures move leaders too, and such shards need balancing most. |
| Let a stream pass a retry that waits for the device | Not built. Until its block is read, the request may be a new order, which must be decided in send order. |

One old retry keeps the pages for eight blocks, so about 0.03% of the requests suffice. A leader needed 0.25% before.

## Cost

On one machine, the page cache holds three copies of such a history instead of one. The kernel can reclaim them.

## Open

Pages that were dropped before the first old retry stay cold on every replica, and so do those of a restored snapshot.
