# Five directories and a shorter manual

## The problem

The root had 31 Maven modules among 39 directories, in alphabetical order, so nothing showed which of them a request passes
through. The manual had 38 pages and about 52,000 words. Past commits' runs stood among the reference text, and one
topic, such as testing, was spread over six pages and five "Tests" sections.

## The move

The modules moved into `common`, `consensus`, `exchange`, `tools` and `testing` in one commit, which a script produced from
the latest main. Java packages kept their names. So every Java file but three tests that read the docs is an exact rename,
and work in flight rebases through it.

| Merge | Decision | Reason |
|---|---|---|
| `orchestration` into `cli` | Done | Only `cli` and tests used it. `ArchitectureTest` still keeps picocli and the commands out of its package. |
| `console` into `deployment` | Done | Every module that used it already depended on `deployment`. |
| `verification` into `fault-testing` | Renamed | The code that injects faults stays in `cli`, because the checker must not depend on a server module. |
| `node` into `server` | No | The simulation, which runs `node`, would depend on the HTTP server, FIX and `deployment`, and the roles could call them. My first reason, a cycle through `deployment`, was weak: that is one method of `StorageOptions`. |
| `replication-testkit` into `testkit` | No | The tests of `replication` use `testkit`, and Maven refuses the cycle. Moving those tests would avoid it, but the client's tests would then depend on all of consensus. |
| `fuzz-tests` into `system-tests` | Done | I first declined it, because Jazzer instruments its whole JVM and the system tests run commands in theirs. A second Surefire execution, selected by the `jazzer` tag, separates them without a module. |

The Maven version stays `0.1.0-SNAPSHOT`, because the client's documented coordinates contain it. A separate property names
the release in `--version` and in the archive.

## Packages by job

`gateway` and `replication` had about 50 classes each in one package. I first assigned each class to one of four or five jobs by
its name, found 12 pairs of packages that would depend on each other, and left both flat. That conclusion was wrong. With the shared
state in a package below the jobs, and the dispatchers in one above them, only three references formed cycles: replication's
`LoopContext` named `HostedReplica` and `NodeReplicas`, and `FirmThrottle` read a constant of the gateway's `LoopContext`.

A script then moved the classes. It resolved every reference with the compiler, and made a declaration public only if another
package uses it. The cost is that 79 of the 105 classes are public, where about 20 were.

## What consensus knows of the exchange

`StateMachine` had `getFillCount` and `getSettlementPosition`, and `replication` chose budgets and delays by asking whether a group
was the ledger. It now sees a count of outputs, a cut number and a position as opaque bytes, and each role supplies a `GroupPolicy`.
It also asked for the shard count and the ledger's group ID, where it needed only to know which groups can move.
`ArchitectureTest` now refuses any access from the consensus modules to a member whose name has a concept of the exchange.

`replication` also took 15 types from `cluster`: the topology, service IDs, status values, and the backup and recovery
messages. I had assumed that removing this dependency needs `ClusterConfig` split into a topology and a listing. An interface suffices.

| Option | Decision | Reason |
|---|---|---|
| Move the shared types into `replication` | No | `cluster`'s status messages contain three of them, so the gateway, settlement and the operator's tools would depend on Raft. |
| Move them into `transport` | No | Firms would get the backup and recovery protocols with the client library. |
| A module `replication-api` below both | Done | Eight types moved there, and it needs only `transport`. `ClusterConfig` implements its `Topology`, which also names the groups' directories. No stored or sent byte changes. |

The tests of `replication` now run on a topology of their own, without any module of the exchange on their class path.

## Two sets of checkers

The simulation's checkers and those of `fault-testing` test the same promises, and a scan for duplicates finds no
six equal lines in them. Reading them side by side showed one repeated computation, the sum of fills into nets, of which the system
tests had a third copy. All three now use `ExpectedNets`.

The rest differs in method. The simulation rebuilds books from the reports and checks their invariants, with the simulator's
knowledge of outages and of the ledger. `fault-testing` replays the requests on a model book and searches for a linearization,
with only what clients saw. A common form would lose the first one's knowledge or the second one's independence.

## Token buckets and workers

`RateLimiter` in `transport` serves the credentials' limits, the firms' order rates, loop plans, snapshot downloads, backups and the
event log. It had divided a second by the rate in whole nanoseconds, so the market event limit of a credential of weight 51 or more
cost nothing. A unit's cost is now fractional. `FlushScheduler` keeps a count of tokens instead, because its rate and capacity change
in every iteration, and a bucket that is stored as a time would revalue its content at each change.

`Workers` and `LedgerWorkers` share `WorkerTasks`. What remains in each is its list of workers and their pacing.

## The manual

It has 22 pages. Runs of past commits moved to [`runs/`](../../runs/README.md) with their commits, and their methods stayed in the
performance and testing pages. The bounds of the models are beside the models, and each planted bug's description is beside its
mutation. Market data is described by interface, as orders are. `scripts/check-links` runs in CI.

Removing the fixed order of `WebInterfaceTest` showed a dependence that nobody had declared. Its paging test got two pages
from 8,000 fills only while the other shard had no history, because a page ends after a round of reads, and a round is
divided among the unfinished shards. It now sends 12,000, which exceeds any page.
