# Report streams without gap or repeat

## Problem

A session can start at any cursor, read slowly, or lose its shard's leader. None of that may cost
gateway memory or slow matching. Leaders filter reports by firm, because sending every report to
every gateway loop multiplies the traffic by the number of loops.

## When may a session turn live?

The first design said: once its cursor has reached the feed's position. That loses reports in two
ways, both found by reasoning before the code was written:

1. Frames in transit were filtered before the leader heard of the new firm.
2. A new leader can take over before the filter update reaches it on its own link.

Forcing a page read for every new subscription would fix the first, at 64 reads per session. Instead
each filter update has a version, which every feed frame repeats. A subscription joins at the first
frame that covers it, and frames with an older version are ignored and then show up as a gap. A
subscription from "now" reads no page at all.

"Now" has a race of its own. A client subscribes and sends an order; the leader applies both and
dies before answering; the new leader's head is past the order's reports. So an unresolved "now"
falls back to the last known feed position at a leader change or a gap.

## Nets

One poll that always served the oldest cursor would let a client that replays a day delay everyone's
settlement notices, so there are two. A new subscriber does not replace the head's request in
flight, since steady logons could then starve it. The catch-up poll covers the one page it misses.

Telling 10,000 idle sessions about every epoch would be 100,000 socket writes a second (calculated,
not measured), so only sessions that took part in an epoch are told at once.

## Evidence

`GatewayFaultPropertyTest` passed 1,500 seeds in 49 s; 60 run in CI. Six bugs were planted one at a
time, and the module's tests caught each:

| Planted bug | Scenario test | Property test |
|---|---|---|
| Frames with an old filter version are used | caught | caught |
| The cursor passes the report that met congestion | caught | caught |
| A head page goes to a subscriber that its request did not cover | caught | caught |
| A resent batch is not marked as possibly applied | caught | missed |
| A deposed leader's claim is believed | caught | missed |
| A query by order ID skips the owner check | caught | sends no queries |

Single runs of `load open` on a default local cluster, while other work kept the machine's load
average between 28 and 83, so they show correctness and not speed:

| Run | Verified | Refused | Unknown attempts |
|---|---|---|---|
| 2.4M requests in the burst, a matching node killed | yes | 0 | 0 |
| 2.4M requests in the burst, a gateway killed | yes | 0 | 11,195 |
| 10,000 requests/s over 10,000 connections, 8 generator threads | yes | 0 | 0 |

With one generator thread, the 10,000 connections had not all subscribed after 20 s. The cause was
not isolated; simultaneous TLS handshakes that outlast the client's timeouts are the suspect.
