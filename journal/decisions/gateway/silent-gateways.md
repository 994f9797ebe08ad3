# A gateway that pauses and resumes

## Problem

A paused gateway cost [868 ms](gateway-overload.md#a-silent-gateway), against a target of 500. Repeating that test showed a larger cost,
which came when the gateway *resumed*: every shard stalled for seconds, and settlement fell up to 20 epochs behind. The stall followed the
end of pauses of 2, 3 and 4 s alike. The gateway read and forwarded the seconds-old requests in the sockets of clients that had long
since sent them elsewhere.

## Old requests

| Option | Outcome |
|---|---|
| The gateway closes all sessions after a pause of its own | Not built. It would end idle and cancel-on-disconnect sessions that had stayed. |
| Drop the unread input of every closed connection | Not built. It would lose the last cancel of a client that closes at once. |
| **The client resets a connection that has timed out, and the gateway drops a reset connection's input if that is over 150 ms old** | Chosen |

The reset alone is not enough, because Linux still delivers the bytes before it. The gateway reads `TCP_INFO`, and only for the first
input after 150 ms, so a busy connection makes no further system call.

## Detection and reconnect

`RivanneClientTest` requires a session to survive a pause of 240 ms, and distant clients need that margin. So only a session that has had a
frame in every tick for 2 s leaves 100 ms sooner. Its logons then still came 350 to 430 ms after the pause began. Such a session now starts
its TLS handshake with the next gateway 100 ms before the timeout, and the logons came after 305 to 360 ms.

`open` at 300,000/s, with 12 shards and 64 connections on 8 cores, and one of two gateways paused for 3 s. The first two builds ran
alternately. Each row also had the other changes that had reached the order path by then.

| Build | p99 of the failover's worst second | Worst p99 after the resume | Refused |
|---|---|---|---|
| `c65f4d68` | 1,056, 815, 581 ms | 6,258, 2,801, 2,146 ms | 463,229, 18,604, 0 |
| The reset and the shorter timeout | 544, 802, 696 ms | 70, 76, 140 ms | 0 |
| And the early handshake | 1,449, 675, 495, 720 ms | 133, 148 ms; two runs ended too soon | 0 |
| And a first window of 1,024 requests instead of 8; not kept | 671, 651 ms | | 0 |

## At 3M requests/s: the target is missed

One run each on 32 cores, with a pause of 2 s. Both were verified, and refused nothing.

| Build | Requests sent again | p99 of the worst second | Longest |
|---|---|---|---|
| As above | 400,518 | 885 ms | 1,024 ms |
| `c7ca8f8f`, which resends from the flat queues, with no objects and no slow start | 336,067 | 1,081 ms | 1,384 ms |

The logons came within 450 ms, and the remaining gateway then served 4.5M/s. But in the second of the failover only 1.3M and 0.8M
requests were answered, while just 260,000 and 420,000 were pending. So the load's own loops were not submitting.

My guess was the move of each request to a `ShardSender`, which took 36 to 78 ms for 33,000 requests. Removing that gained nothing, so
`83e0024c` took it out again. A log of deoptimizations on 8 cores then showed traps in `GatewayLink.canSendRequests`, `ShardSender.completeRequest`
and `AnswerBatch.addResult` at the failover. Those discard the compiled code of both the request and the result path. The load's warm-up has
no disconnect, and adding one is the next step.

## The limit of 200 ms was unsafe

All of the above ran on loopback, which loses no packet. On separate machines, loads without any fault then had `unknown`
attempts. A log of the client's disconnects showed why: in one run 18 of a gateway's 128 sessions left it at the early timeout
while the rest stayed, and in another 92 sessions left, from both gateways. Linux retransmits after 200 ms at the earliest, so one
lost segment at the end of a write reaches that limit. That mechanism is inferred: the gateways retransmitted up to 277 segments
a second, and I traced no single socket.

| Option | Outcome |
|---|---|
| Return to 300 ms | Done. Alone, it would not outlast two retransmissions, or a paced connection's turns in both directions. |
| **Count a tick as silent only if no session of the loop had a frame from that gateway** | Done. A single silent connection waits for `heartbeatTimeout`. Sessions of a gateway that answers also send no early heartbeat. |
| Probe the silent gateway on a new connection | Not built. It would also protect a client of one session, but sends handshakes to a gateway that may be overloaded. |
| Only `heartbeatTimeout` | Not chosen. A paused gateway would cost 2.5 s again. |

The early handshake stays, and starts after 200 ms instead of 100. The two changes were not measured apart.

`open` at 2M/s for 20 s on [11 machines](../performance/shared-links.md#problem), without faults. The old build ran first, fourth and last, and
the new builds also had a few other commits.

| Client | Requests with an `unknown` attempt | Refused | Ack p99 |
|---|---|---|---|
| `f20182e3`, three runs | 53,938, 49,169, 243,552 | 0, 0, 3,581 | 256, 272, 848 ms |
| With `7343bd35`, four runs | 0 | 0 | 116, 185, 122, 98 ms |
| The same with pinned nodes, four runs | 0 | 0 | 299, 360, 85, 162 ms |

With 4,000 connections at 600,000/s, one run each, the old client left 402 times and had 13,420 such requests, and `c593e1bd` had none.

**Overload still causes some.** Later, one gateway's machine had over 2 cores of steal time, and 2M/s became an overload with refusals. One
run of `c593e1bd` then had 528,951 such requests at a p99 of 10 s, and one of the pinned build had none at 3.5 s. I did not log whether
`heartbeatTimeout`, the early timeout or the gateway's own timeout caused them. All were retried and verified.

The cost is 100 ms more for a real failure. With a gateway paused at 1M/s, the worst second's p99 was 651 ms, so the target of 500 is
still missed. The load of 40,000 connections was not repeated. A client of one session still leaves after 300 ms of its own silence.

**The client's own pause.** A load whose machine was saturated stood still for up to 3 s, and had new timeouts afterwards. The early
timeout counted ticks, but `heartbeatTimeout` was a deadline, so a pause with a heartbeat outstanding ended the connection.
`RivanneClientTest` reproduced that. Both now count ticks.
