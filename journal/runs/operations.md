# Costs of operations

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code.

## Back office

One run on the default cluster after `load open --rate 1000000 --duration 20`, on a 32-vCPU AMD EPYC VM.
The load average was above 100, so the table gives the command's user CPU time. About 2 s of each is the
start of the JVM. [Performance](performance.md#reads-after-a-burst) has the time of one firm's statement.

| Command | Size | CPU |
|---|---|---|
| `statement --archive`, all firms | 4.8M rows | 9.1 s |
| `audit` | 19.7M fills; an empty cluster takes 8.1 s | 23.5 s |
| `day archive` | 18.7M fills | 31.2 s |

That archive has 644 MiB, or 36 bytes for each fill. The nodes' files, without their write-ahead logs,
fell from 2,617 to 246 MiB.

On 14 cores at 50,000 requests/s, a close that expired 1M orders raised the acknowledgement p99 from about
30 ms to 0.6 and 1.3 s in two consecutive seconds, and nothing was refused. Without spare CPU, the wait can fill
the gateways' queues, which then answer `busy`.

In the ledger, one firm's balance takes 30 to 120 ms of CPU after 900 epochs of 300,000 fills, and does
not grow with the length of a day. `nets --firm` takes about 30 µs for each epoch, or 7 s for a whole day.
`statement --fills` and `fills --firm` scan all events of their epochs on every shard.

## A flooding client

The table shows the latency of one firm that sends an order every 2 ms, while another floods the same
gateway event loop and shard. Every order was accepted. Ranges are over three runs of 2,000 orders, with
all nine nodes on one shared 32-core machine at a load average of 51 to 73, which dominates the p99.

| Flood | p50, ms | p99, ms |
|---|---|---|
| None | 3.2-3.5 | 17-48 |
| New orders, 4 connections | 3.6-9.0 | 14-64 |
| Duplicates of random old orders, 4 connections | 4.8-8.4 | 21-29 |
| Queries for random old orders, 4 connections | 7.1-9.8 | 29-40 |
| Heartbeats, 4 connections | 2.4-3.9 | 12-18 |
| Orders from 4 subscribed connections that never read | 2.3-7.3 | 8-61 |
| 32 subscriptions from the beginning, renewed every 200 ms | 9.8-14.5 | 59-74 |
| 32 connections that reconnect at once | 6.3-9.9 | 39-49 |

## Restarts and topology changes

In one run at 40,000 requests/s, with 64 shards, 256 connections and 14 cores of a shared machine, restarting a
matching node, a ledger node and a gateway gave no refused or unknown attempt. Their handovers took 104, 11 and
584 ms. The worst second had an acknowledgement p99 of 545 ms, against about 60 ms otherwise.

On 13 separate machines of 1 to 3 cores at 30,000 requests/s, one run did `add-node`, `move` (3 s), `rebalance`
(47 replicas, 8 s), `restart` of all 11 nodes (111 s), `drain` (6 s) and `remove-node`. No attempt was refused or
unknown, and the worst second's p99 was 1.8 s. `check` and `audit` passed from a host without a node. The machines
had no systemd as init, so a loop ran the unit's command as its user; `systemd-analyze verify` accepts the unit.

## Refilling an empty node

With all nodes and a load of 100,000 requests/s
on one 8-core virtual machine, an emptied node with 2.5 GiB of history is `up` after 22 to 26 s, of which
16 to 18 s are the download (six runs on two machines).

## Audit

On a 32-core VM that was shared with other work, an audit of 12.4M fills and 197 replicas took 5.1 to 7.4 s, against 2.1 s for an
empty cluster.

## Test suite

With Maven on JDK 17, all of `mvn verify` took 7 minutes on 24 cores of a shared virtual machine, and 27 on two of them.
