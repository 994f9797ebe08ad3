# Decisions: event log, indexes and queries

- [The bytes of unordered IDs](bytes-of-unordered-ids.md)
- [The cost of the event log](event-log-cost.md)
- [The event log](event-log.md)
- [Fills stored, or recomputed from a retained log](fill-storage.md)
- [Followers keep their blocks in the page cache](followers-page-cache.md)
- [The CPU time of recording history](history-recording.md)
- [History and duplicate detection](history.md)
- [Updating ID state in batches](id-batches.md)
- [Searching for retries on the event loop](loop-searches.md)
- [Event blocks packed by bit masks](masked-blocks.md)
- [Listing live orders](order-list.md)
- [Packed event blocks](packed-blocks.md)
- [Packing history once, or lazily](packing-once.md)
- [Relative IDs in the log and the spans, and what limits uniform firms](relative-ids.md)
- [The size of the retry cache](retry-cache-size.md)
- [Loading the blocks of a retry storm](retry-storms.md)
- [The reads of a search](search-reads.md)
- [Unordered IDs on a hot leader](unordered-ids.md)
