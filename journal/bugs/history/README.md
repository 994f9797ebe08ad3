# Bugs: event log, indexes and queries

- [A block of another index file passed every extent check](extent-checksums.md)
- [A fill cursor returned fills before its `from_epoch`](fills-before-a-future-epoch.md)
- [The fills of one instrument needed every shard](fills-of-one-instrument.md)
- [Each day close copied every firm's highest ID](bounds-of-closed-days.md)
- [Short bursts leaked a capture of the highest IDs](unfinished-captures.md)
- [Day closes alone exhausted the heap for ID filters](filters-of-closed-days.md)
- [Clients could compute collisions in the ID index](keyed-index-hash.md)
- [One firm's query held up all others on its shard](long-replace-chains.md)
- [A misdirected write in an index file](misdirected-index-write.md)
- [A misplaced page of the ID index passed after a restart](misplaced-index-pages.md)
- [New IDs between a firm's rising ones each needed a search](searches-for-new-ids.md)
- [Queries that could end a gateway](query-bounds.md)
- [One query blocked the matching loops](query-without-an-instrument.md)
- [Around a day's close, a backlogged shard ran its searches one at a time](serial-searches-after-a-close.md)
- [Three wrong answers of queries](wrong-query-answers.md)
- [One reader's scans kept a burst from catching up](scans-starve-writers.md)
