# System tests and the demo

All times are from one 32-core machine that other work kept at a load average of 35 to 75.

## Partitions without privileges

P5 needs a cut-off minority, and the tests must run for any user.

| Option | Verdict |
|---|---|
| iptables or network namespaces | Not tried: they need privileges that a container often lacks. |
| A drop switch in the transport | Not tried: it puts test code on the order path. |
| One proxy in front of each node | Not tried: on loopback and under TLS, it cannot tell which peer dials. |
| One proxy for each ordered pair of nodes | Chosen. Each node gets its own `cluster.toml`, so the product is unchanged. |

A blocked proxy withholds bytes. Discarding them would corrupt the TLS stream at the heal, and closing
the sockets would tell both sides at once. Either would hide the hard case, in which old messages
arrive late.

## The demo on two cores

It took 53 s, too near the limit of a minute: only 20 s of that is the workload. Ten JVMs each run
their own optimizing compiler. Alternating runs on two cores, at 2,000 requests/s:

| Node JVMs | Wall time, s | User CPU, s | Ack p50, ms | Ack p99, ms |
|---|---|---|---|---|
| Delayed optimization, as in `up` | 52.9, 55.8, 56.4 | 81, 85, 75 | 17, 23, 18 | 95, 117, 86 |
| `-XX:TieredStopAtLevel=1` | 44.0, 46.7, 49.6 | 62, 65, 66 | 9, 9, 10 | 93, 91, 146 |

One pair on four cores at 20,000 requests/s gave 46.0 s against 42.9 s, and a p50 of 29 ms against
13 ms. Temporary clusters therefore use only the first compiler tier on up to four cores. `up` does
not, because its nodes may run for days.

## F2 without asserting speed

A test cannot ask for 3,000,000 fills/s on two cores. One market order that sweeps 300,000 resting
orders gives an epoch of that size on any machine. It exercises the size of one shard's delta and
80,000 ledger rows. It does not show a sustained rate, or a peak spread over all shards.

## Whether the tests can fail

No fault test failed on its first run, so a mutant checked two classes. A lag limit of 103 epochs
failed the P4 test. A mutable static field in `settlement` that read the clock and the thread failed
three architecture rules. The other tests have had no such check.

All 40 tests passed on two cores in 10 min 19 s, before the compiler change above.

## Wall time

Surefire could share test classes among forks only when Maven ran on JDK 25, so with the default JDK
the clusters ran one after another. JUnit's own parallel execution has no such condition. With it, and
with modules built in parallel, `mvn verify` takes 7:57 on 8 idle cores and 25:05 on 2.

| Change | Gain |
|---|---|
| Simulator tests in parallel | `DiskRecoveryTest` from about 150 s to 29 s on 8 cores, on different machines |
| Only the first compiler tier and the serial collector for a forked `javac` | 6.7 to 3.2 s of CPU time for the gateway module |
| A system test class for every 8 cores | None on 8 cores, where they take 6 of the 8 minutes; not timed on more |

## The cost of starting nodes

The system tests grew to 23 minutes on two cores. They start about 200 node JVMs, so a start was
profiled: CPU time of a ledger node until `up` returns, one run each, at a load average near 100.

| Node options | CPU, s | Of which |
|---|---|---|
| Default, small heap | 7.5 to 8.2 | Main thread 2.2, optimizing compiler 1.8, first compiler 1.1 |
| First compiler tier only | 4.5 to 4.8 | Kernel 0.8 |
| Also no huge pages, and thresholds 10 times higher | 3.8 to 3.9 | Kernel 0.4, first compiler 0.4 |
| Also no bytecode verification | 3.3 to 4.1 | Main thread 2.0 |

The tests now use the first tier without huge pages. Higher thresholds were left out, because the same
nodes then run a load. Verification was the suspect, and is not the cost. `npm test` and
`scripts/check-release` still run nodes with the optimizing compiler.

On two cores that other work also used, and with an empty Maven cache, all of `mvn verify` then passed in
27:19 with 41 minutes of CPU time, and the system tests in 18:18. What remains of a start is class
loading. A class archive needs a class path of jars only, which Surefire's is not, so it was not tried.

## Two races that concurrent tests exposed

**`remove-node` left a shard's files.** The first guess was a worker that wrote them again after the
deletion. But the replica closes its files before it deletes them. The command had only waited for the
leader's final membership, and stopped the old node before that one had noticed its removal, synced a
tombstone and deleted the files. Waiting until the node's status omits the replica would not do: it
omits it from the first of those steps. So status lists the stored groups separately, and
`RollingRestartTest` observes that interval in virtual time. The wait ends with a warning after 60 s, since a
stalled disk is a common reason to drain a node.

**Ports.** Each cluster took about 25 consecutive ports from a random start among 22,768, and a port
looks free until its node runs. Two clusters thus overlap once in about 450 pairs, and a run has some
dozens of concurrent pairs. This was found by reading, not by a failure. One process now allocates from one
sequence, and passes a range to each child JVM.

## A stored cluster for later versions

| Option | Verdict |
|---|---|
| Disk images from the simulator | Not built: they have other block and segment sizes than real nodes write, and no `cluster.toml`. |
| A backup | Not built: it has no log to replay. |
| **A real cluster directory with one node of each role** | Chosen: 180 KB, and 7 to 10 s to test. |

No command takes a snapshot, but archiving a day does. The script archives one in the middle of a later
day, so that books and controls are partly in snapshots and partly in the log.
