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
