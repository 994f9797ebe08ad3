# FIX answers that guessed an order's state

A review of the journal (a model) found two, and tests in the simulator showed them. A rejection stated an order before
the report of its acceptance. A cancel behind over 16 chained rejected replaces got `37=NONE|39=8` while the order rested.

**Cause.** An answer must precede the report of a later cancel. If the order's acceptance lay behind that report, or a
full queue had paused the stream, the gateway sent the queried state. A shard that reached its limit of lookups
answered as if the chain had no order.

**Fix.** The first case is refused as `busy`. A shard follows 256 rejections, stops at a cycle, and says so if the limit
ends the search. The gateway then tries what it remembers and the `OrderID`, and otherwise answers `unknown`.

**Options that lost.** The history does not index passive fills, so it cannot give the state at an earlier position.
Without a limit, one query could cost a lookup for each of a firm's requests.

**Tests.** `FixStatusOrderTest`, for the first case `shouldStateNoOrderWhoseAcceptanceFollowsALaterCancel`. It does not reach the full queue, which takes the same refusal.

**Cost.** A query for the details of a rejected ID can take 256 lookups.
