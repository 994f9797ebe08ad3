# Fault tests and simulation

These runs were made before release 0.1.0 (`6b81d4e`), and describe that code. [Testing](../../docs/contributors/testing.md) has the method.

## Real processes

Commit `4396505` differs from `0d26cca` in the validation of a FIX Logon, in edits of `cluster.toml`, and in
releasing a backup's files. Every run on either commit is listed, and all passed.

### Eight cores for each cluster

**1,804 faults in 80 runs caused no wrong answer and missed no time limit.** Each run had 64 shards and 3 to 5
matching nodes, on a virtual machine with 8 cores, 32 GiB of memory and a 32 GiB disk. Each kind occurred 60 to
159 times, 764 days were closed, and 4,471 tokens revoked. The records hold 7.6M attempts, of which 138,929 were
`unknown` and 1.7M refused, and 2.0M answered queries. The audits covered 1,227M fills.

| Commit | `--load-rate` | Runs | Faults | Load requests | Trading resumed: median, worst | All nodes up: median, worst |
|---|---|---|---|---|---|---|
| `4396505` | 10,000 | 5 | 120 | 8M | 0.1 s, 14 s | 1 s, 14 s |
| | 30,000 | 5 | 120 | 29M | 0.1 s, 18 s | 4 s, 18 s |
| | 100,000 | 2 | 48 | 43M | 0.1 s, 31 s | 5 s, 31 s |
| | 300,000 | 6 | 98 | 428M | 8 s, 52 s | 21 s, 57 s |
| `0d26cca` | 10,000 | 23 | 552 | 41M | 0.1 s, 22 s | 4 s, 22 s |
| | 30,000 | 26 | 624 | 150M | 0.1 s, 25 s | 3 s, 25 s |
| | 100,000 | 5 | 120 | 130M | 1 s, 32 s | 12 s, 40 s |
| | 300,000 | 8 | 122 | 521M | 6 s, 49 s | 14 s, 57 s |

Times count from healing, and vary between machines. "Trading resumed" waits for the very orders that
were sent at the healing; the 30 s limit accepts any later order too. The highest rate saturates such a
machine. Ten of its runs repeat [seeds that failed](../decisions/testing/fault-testing.md#every-interface-on-the-final-code)
without [flow control](../../docs/contributors/architecture.md#snapshots-and-catch-up). All other seeds were new.

### Peak rates on 32 cores

The cluster, the load and a proxy on every link share one machine, which these rates overload.

| Commit | `--seed` | `--load-rate` | `--duration` | Further `--kinds` than [above](#at-the-peak-rate) | Faults | Load requests | Worst: trading resumed, all nodes up |
|---|---|---|---|---|---|---|---|
| `4396505` | 24001 | 2,400,000 | 75 | | 8 | 114M | 10 s, 23 s |
| `0d26cca` | 22001 | 2,000,000 | 60 | | 7 | 125M | 3 s, 38 s |
| | 22002 | 2,400,000 | 45 | `terminate,partial_partition,split,ledger_partition,kill_all` | 4 | 44M | 9 s, 17 s |
| | 22003 | 3,000,000 | 75 | `kill_all,split` | 8 | 101M | 9 s, 29 s |

No run sustained its rate through the faults. Averaged over a run, outages included, the cluster decided 0.8M to 1.3M
requests/s, and the load's acknowledgement p99 reached 50 to 90 s.

### Every interface

Each run had `record`, `record.py` and `load normal --rate 300000`, and ended with both checkers and `audit`.
Separate machines were three matching nodes (8 cores), five ledger nodes (2 cores) and two gateways (4 cores).

| Commit | Machines | Faults | Attempts of `record` | Audited fills |
|---|---|---|---|---|
| `4396505` | Separate | Power, network, replacement | 128,463 | 107M |
| | One | SIGSTOP of a gateway and of a matching node; SIGKILL of a gateway, two matching nodes, three ledger nodes, and all; two wiped disks; `replace` at a new address, after `record` had ended | 63,333 | 57M |
| `0d26cca` | Separate | Power | 83,341 | 70M |
| | Separate | Network, replacement, and a gateway cut off together with a matching node | 96,279 | 82M |

- **Power:** cut on one matching node, a gateway, two matching nodes, three ledger nodes, and all nodes.
- **Network:** a minority cut off, a one-way partition, 13 s without links to the ledger, the clients cut off
  from a gateway, and a paused gateway.
- **Replacement:** a matching node's machine destroyed, and replaced by an empty one at the same address.

Together they checked 831,984 FIX reports and 3,134 repeats, 660,486 market data events, 145,614 HTTP queries,
3,556 pages of fills and 2,430 statements. In the first run, `status` showed no problem about 13 s after all
nodes had started again, and 36 s after the replacement had.

The last run also took five backups into one directory during its network faults. The restored cluster passed its audit.
Through the backup's epoch, it had the same statements for all firms (6.1M rows) as the original.

## At the peak rate

```sh
./rivanne fault-test --load-rate 2000000 --duration 45 \
  --kinds kill,restart,pause,isolation,one_way_partition,wiped_disk
scripts/measure-rejoin --rate 2400000
```

A run needs about 130 bytes of disk for each request, and lasts until its last recovery. `rolled_back_disk` is
left out because it copies a whole data directory. On 18 cores, `--load-rate 1300000 --duration 40` decided
94M requests in 95 s, and used 12 GiB of disk and 3.3 GiB of live heap.

`scripts/measure-rejoin` runs a burst, empties a matching node under 300,000 requests/s, and times its
return. With 1.5 GiB on that node and everything on 8 cores, one run took 25 s and refused nothing.

## Simulation

At commit `4396505`, 102,000 seeds between 23,000,001 and 23,204,000 all pass. An 8-core virtual machine
runs about 25 a second. They injected 3.3M faults, requested 2.5M replica moves, closed 103,080 days,
archived 67,032 and restored 20,234 backups. A group lost every copy of a byte 3 times.

At the earlier commit `c3ca49c`, seeds 1 to 1,000 reach these shares of each module's branches, measured
with `scripts/simulate-with-coverage --count 1000 --threads 1`:

| raft | replication | storage | history | matching | settlement | gateway | node | client |
|---|---|---|---|---|---|---|---|---|
| 91% | 79% | 77% | 90% | 90% | 86% | 83% | 83% | 68% |

## Planted bugs

At commit `4396505`, all 30 mutants were caught.

## What these runs left open

- While a saturated machine drains its clients' backlog, one order can lack a final result for almost a minute,
  although later ones get theirs.
- A run at 300,000 requests/s can fill 32 GiB of disk in 9 minutes.
- Only [one run](scaling.md#faults-at-the-peak), of an earlier commit, has combined faults with 3,000,000 requests/s
  on separate machines.
- Clients stay on a gateway that answers them but reaches no shard; see [guarantees](../../docs/firms/guarantees.md#fault-model).
