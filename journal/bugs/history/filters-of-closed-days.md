# Day closes alone exhausted the heap for ID filters

**Found by.** An independent test of storage and history (a model).

**Symptom.** With 64 shards and a heap of 1 GiB, the fourth day close without an archive made the venue refuse every
order as `disk_full`, although it held 3 client order IDs.

**Cause.** Each close ends a segment of the ID index, whose filter was sized for 524,288 IDs however few it held. The
estimate of the [heap limit](../storage/full-disk-refusals.md#the-heap) also charged run filters that did not exist, and merges
across days, which never run.

**Fix.** At a close, and when it is loaded, a day's last segment folds its filters to the size that its IDs need. The
estimate uses these sizes, and counts a merge only among segments that can be merged. Correcting only the estimate would
have left 60 MiB of empty filters for each day.

**Test.** `FilterHeapTest`.

**Cost.** No format changes, because filters exist only in memory. The last segment of a closed day now has the false
positive rate of a full one.
