# One credential could exhaust the HTTP port

**Found** by an independent test of HTTP (a model) and a code review (a model). About 125 unread lists filled the
direct memory of a gateway with a 512 MiB heap, and other firms got truncated bodies with status 200. One
credential could also hold every connection, request buffer and read slot.

**Cause.** The limits were global, responses had none, and a token was checked once for a connection.

**Fix.** A request is attributed to its credential when its head arrives, and `SharedPool` divides each resource. A
POST is refused only before it runs. Long URLs count as buffers, the number of headers is limited, and a revocation
closes connections.

**Tests.** `WebServerTest` and `ReadQueueTest`. The first test of long URLs wrongly expected an empty pool to
refuse one: an owner's last acquisition may exceed its share.

**Cost.** One credential gets half of each pool. Eight reads can run instead of four, so that one credential keeps
its four.
