# A search holds only its own stream

**Problem.** A leader admitted each gateway link's requests in order, and answered whole batches. A request that needed a search of the history therefore
[held every other client of its link](../../bugs/matching/retries-delay-a-link.md). Only the order within a stream is promised.

| Option | Verdict |
|---|---|
| Shrink the window of a credential that causes searches | Bounds the delay, but does not remove it |
| Several channels for each link, chosen by a hash of the stream | Streams that share a channel still wait, and batches get smaller |
| Refuse the request, and let the gateway resend it | The stream's later requests are in flight, and would all be refused as out of order |
| Move the request, and the later ones of its stream, to a queue of that stream | Chosen |

`VerdictWriter` already took requests from several queues in any order, so verdicts and the log format are unchanged. A result frame names its first
index in the batch, and a batch without a held request still gets one frame. Positions are stored as runs, so a plain order costs no further work for each request
beyond a null check and a comparison. The gateway frees each request at its result, and sends a new leader only the unanswered ones.

Two limits would have restored the delay. The gateway stopped at 512 incomplete batches, so it now counts only those that the leader has not read, up to 4,096 in
all. And retrying a blocked queue decoded 96 records, for each of hundreds of streams, so it now decodes one.

**Measured.** `rivanne load` for 12 s on four shards and one gateway, with a third of the requests on one instrument, 13% cancels and replaces, of which 40% named filled
orders, and 1% retries of any age. Everything ran on 8 CPUs of a machine whose load average was 27 to 67, so the noise exceeds the difference. Every run was verified.

| Offered, and seed | Achieved, before / after | Acknowledgement p50, ms | p99, ms | CPU of the matching nodes, s |
|---|---|---|---|---|
| 500,000/s, 1 | 411,069 / 396,267 | 204 / 138 | 6,226 / 6,128 | 91 / 91 |
| 250,000/s, 2 | 249,385 / 249,561 | 22 / 35 | 94 / 252 | 80 / 71 |
| 250,000/s, 3 | 198,630 / 249,127 | 1,106 / 78 | 5,898 / 1,573 | 66 / 67 |
| 250,000/s, 4 | 232,226 / 249,260 | 430 / 84 | 2,703 / 1,114 | 65 / 65 |

This shows no large cost, and proves no gain. The effect on a hot shard at peak is not measured.

**What remains.** All searches of a node share its lookup threads, so one client's retries can delay another's late cancel. A held record is decoded up to three
times, against two before.

**Tests.** `SearchIsolationTest` and `HeldRequestRoutingTest`.
