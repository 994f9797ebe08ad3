# Decisions: order book, shard state and duplicate detection

- [Auctions in the shard](auctions.md)
- [Why a shard with a backlog did not catch up](backlog-recovery.md)
- [Cache misses of the book, wide books, and the cost of a report](book-cache-misses.md)
- [Wide books, other indexes of orders, and exact preloading](book-index-and-preloading.md)
- [What is left in the book and the decoder](book-roofline.md)
- [Credit limits across shards](credit-limits.md)
- [Rising IDs without index entries, and verdicts in the log](duplicate-verdicts.md)
- [Ended IDs for each shard, and fewer hashes](ended-ids.md)
- [The cost of late cancels to a hot leader](late-cancels.md)
- [Late cancels at any age](late-cancels-at-any-age.md)
- [Final rejections of unlisted firms and instruments](final-rejections.md)
- [Admission for each entry, and references to requests in flight](grouped-admission.md)
- [A search holds only its own stream](held-streams.md)
- [Mass cancel, cancel-on-disconnect and self-trade prevention](mass-cancel.md)
- [Operator controls](operator-controls.md)
- [Order book layout](order-book.md)
- [Price bands](price-bands.md)
- [From a gateway's batch to the book](request-path.md)
- [Log entries as rows, and their size](request-rows.md)
- [What an old retry and a storm of retries cost](retry-costs.md)
- [From gateway batches to log entries](shard-entries.md)
- [Old rules off the order path, and snapshot sections](shard-rules.md)
- [CPU time of the shard state machine](shard-state-machine.md)
- [One trade, one match preview, and trading phases](trade-and-preview.md)
- [The tick window, and what else the book could save](tick-window.md)
