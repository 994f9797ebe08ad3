# A rejected request cancelled orders outside a band

**Found by** an independent test of reads and order rules (a model).

**Symptom.** A buy rested above a new band. A replace with the wrong side got `order_not_live`, and the buy was gone. A replace of an unknown order,
and any order that a limit, post-only or a full book then rejected, cancelled it likewise.

**Cause.** The orders outside the band were cancelled first, so that the later checks would read the book without them.

**Fix.** From cluster version 6, their levels are only detached from the book for the checks (`DetachedLevels`). They return before anything changes,
and only an accepted request cancels them. Self-trade prevention, the only other way in which a request cancels an order that it does not name, already followed every check.

| Other option | Why not |
|---|---|
| Look up the original order first | Leaves the limits, credit, post-only and `book_full` |
| Check against the unchanged book | Values a sell at a bid with which it cannot trade |
| A lowest and highest rank in each of the book's reads | A cost for every order |

**Tests.** `RejectedRequestTest`. The reference model `NaiveVenue` now cancels only on acceptance, so `ShardStatePropertiesTest` covers the kind.

**Cost.** Two branches for each request, not measured. Each rejected request that reaches such orders takes time in proportion to their price levels, until an accepted one cancels them.
