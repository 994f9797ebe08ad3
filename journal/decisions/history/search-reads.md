# The reads of a search

## Problem

At 3M/s with 2% retries of any age, searches take 12% of the matching loops, about 25 µs each. Half of that is reading from the page cache.

| Part of a search | Share |
|---|---|
| Pages of the index, also for the filters' false positives | 20% |
| The block's index entry | 10% |
| The block, with its checksum | 17% |
| Decoding the firm's keys | 9% |
| Decoding the heads up to the request, and the references of a cancel or replace | 25% |
| Preparing, filters of runs, and the rest | 19% |

## Options

| Option | Verdict |
|---|---|
| A pooled reader keeps the index entries that lookups have read | Chosen. In profiles of `RESENDS` on one thread, the second row fell from 13% of a search to 5%. That is 1% of the loops, for 24 B a block. The heap budget counts them. |
| No `cachestat` before a read that will probably hit | Not built. At most 1.5% of the loops, and a miss would start I/O from a loop. |
| Decode columns only up to the request | Not built. About 0.4% by the profile. |

## What stands in the way

The rest needs a format in which a request can be read and verified without its block.
