# Balancing sessions, and the edge under overload

## Problem

Connections went to a gateway's loops round-robin. With Zipf firms and six loops, the one with the busiest
firm has about 24% of the flow instead of 17%. In one run at 2.4M/s, two loops started late and got no
connection at all. After refusals, the p99 stayed at many seconds while the median was 24 ms, and the load's
collections took 2 to 4 s.

## Moving a session

| Option | Verdict |
|---|---|
| Give each new connection to the idlest loop | Not built: all connections open before any has a load |
| Ask the client to reconnect | Not built: a handshake for each move, and every client must cooperate |
| Move it with requests in flight | Not built: results would have to be forwarded between loops |
| Pause its input until it has its results, then move the socket and subscribe from its cursor | Chosen: the receiving loop does what it does after a failover |

One balancer asks all loops at the same moment. If each loop compared itself with the others' last figures,
the first to measure after the step to a burst would seem ten times as busy.

The first version stopped the gateway if a client closed while its socket moved, because Netty had then
removed the handler that held the early bytes. The test moved sockets under traffic, but never closed one.

## The client and the load

- A refused session waited for its requests in flight, and started again with one. With a round trip of a
  second, it then needed five to regain its window. It now resumes with as many as were just answered.
- Up to 4M requests waited in the client library as objects, which each young collection copied. The load now
  keeps them as keys until `isWritable`.
- A generator that was seconds behind kept ended orders for as many seconds, because it compared scheduled
  times with the clock. This was changed after the runs below, and its gain is not measured.

## Measurements

A third of the one-machine layout on 14 cores of a shared machine, with up to 0.3 cores of steal time: one
gateway with two loops, three load threads, one replica for each shard and 86 connections. The flow is `open`
at 1.2M/s for 15 s with a firm skew of 1.28, so the busiest firm sends about as much as at 3M/s. Each cluster
is cold and falls behind at the step, and the gateway is later paused for 0.9 s. The builds alternated, with
seeds 1 to 3. The later one also has other changes, in matching too. All runs were verified.

| | Before | After |
|---|---|---|
| User time of the two loops, % | 50 and 65; 56 and 65; 58 and 63 | 55 and 61; 55 and 56; 56 and 60 |
| Ack p50 in the last second, ms | 11, 12, 12 | 9, 14, 13 |
| Ack p99 of the burst, s | 2.9, 3.3, 1.4 | 2.9, 2.4, 4.0 |
| Refused requests | 89,000, 13,000, 14,000 | 137,000, 36,000, 186,000 |

The loops are more even. **Latency shows no gain**, because the matching loops were short of cores, and both
builds cleared their backlog. More requests are refused, probably because a session offers more after a
refusal. The changes were not measured apart, and collection pauses were not compared.

In another run, at 900,000/s from two threads, all matching nodes were paused for 3 s. The backlog of 3.06M
requests was answered 4 s later. The generator needed another 4 s to regain its schedule, with one thread
at 97%.

## Still open

At 3M/s on 32 cores, after a disk stall of 3 s, most of the flow recovered and one part fell further behind.
The run above suggests a load thread without spare time, since connections do not move between those. A firm
skew of 3 puts 83% of the flow on one connection, which no balancing can split.
