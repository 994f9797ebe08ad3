# Preparing a hot leader's entries on other loops

## Problem

After [sockets and report packing had left it](hot-shard.md), the loop of a hot leader served 1.3M requests/s of `news`, and under 1M/s with racing cancels.
Admission took 43% of its time in `news`, and 51% with racing cancels.

## Decision

Another loop decodes the batches, checks rising IDs and the keys in flight, and packs the rows. See `DraftOffloader` and `KeyScreener`.
