# The overload limit behind a saturated leader

## Problem

In `hot-overload.toml` at 3.5M/s, the leader's queue stayed at 50 to 130 ms of work instead of 20. A gateway loop doubles its limit when it gets under 75% of its best rate. By the code, that also happens when its share
of a saturated leader falls, and its longer queue then lowers the other loops' shares. The p99 grew by half a second each second. The likely cause is that a client's window spans 16,384
sequences, refused ones included: at 100 ms that is 160,000/s, less than the busiest session sends.

## Options

| Option | Verdict |
|---|---|
| A lower threshold than 75% | [Tried before](../performance/overload-backlogs.md). It starves a shard whose round trip has grown. |
| Raise the limit only if the round trip exceeds it | Not built. Another loop's queue lengthens the round trip too, so they would still escalate. |
| The leader's loop states that it is busy | Not built. A loop that other shards keep busy would starve the limited one. |
| **The leader states that its shard alone applies for 60% of the time** | Chosen. It ends the answer to a ping, which earlier releases ignore. |

## Results

One run each on 32 EPYC vCPUs, all verified. The figures cover the last 7 of 10 s. The builds differ in other changes too, and were not alternated.

| Build | Steal, s | The instrument served | Ack p50, ms | Neighbors' p99, ms | p99 of each second, ms |
|---|---|---|---|---|---|
| `6c15c930` | 14 | 1.1 to 1.4M/s | 68 | 5,833 | 2,589, rising to 5,833 |
| `6dcfd2fb` | 47 | 1.11M/s | 21 | 1,106 | 2,015, 1,769, 1,425, 213, 37, 40, 39 |
| `6dcfd2fb` | 2 | 1.36M/s | 45 | 3,850 | 2,327, rising to 3,932 |

In the second run, the p99 was 9 ms in the second second after the overload. In the third, a backlog in the clients took two more seconds, and the round trip to the shard had a p99 of 150 ms. That run was not traced.

With two loops in each matching node, `open` served 1.78M/s while it was behind. Offered 4M/s in `cluster-overload.toml`, it served 1.75M/s, with a p99 of 13.8 s and a backlog that outlasted the run's 4 s afterwards.
The load reported irregularly and its refusals had a p99 of 12.8 s, so it was itself late.

## The target of 50 ms is missed

- **The first second cannot be told from a burst.** `OverloadTest` requires that 400 ms at four times the capacity, and a cold start of 700 ms, refuse nothing. A session's requests for one shard are ordered, so
  the neighbors' requests wait behind the hot ones. The backlog of that time takes another 5 s or more to leave the clients.
- **Not built:** refusing the unsent requests when the limit starts, keeping the limit across a change of leader, and a client window that does not count refused requests. An order for each instrument instead of each shard
  would protect neighbors at once, but changes the protocol.
