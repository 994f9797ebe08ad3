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
| `node` into `server` | No | `server` depends on `deployment`, which depends on `node`, so this is a cycle. The simulation would also depend on the HTTP server. |
| `replication-testkit` into `testkit` | No | The tests of `replication` use `testkit`, and Maven refuses the cycle. |
| `fuzz-tests` into `system-tests` | No | Jazzer instruments `com.rivanne` in the whole test JVM, and the fuzz tests turn logging off. The system tests run commands and load in that JVM. |

The Maven version stays `0.1.0-SNAPSHOT`, because the client's documented coordinates contain it. A separate property names
the release in `--version` and in the archive.

## Packages that stay flat

`gateway` and `replication` have about 50 classes each in one package. I assigned each class to a job by its name, and counted
the references between the jobs.

| Package | Jobs | Package-private classes that would become public | Pairs of packages that would depend on each other |
|---|---|---|---|
| `gateway` | Sessions, feeds, routing, limits, health | 26 of 45 | 7 |
| `replication` | Snapshots, state machine, peers, log | 29 of 39 | 5 |

Today the compiler keeps other modules away from those classes, which is worth more than a shorter listing. In `replication`,
23 classes also lie on one cycle through `HostedReplica`. The gateway's classes have almost no cycles, so a split by layer is
possible there, but it would not be a split by job.

## What consensus knows of the exchange

`StateMachine` had `getFillCount` and `getSettlementPosition`, and `replication` chose budgets and delays by asking whether a group
was the ledger. It now sees a count of outputs, a cut number and a position as opaque bytes, and each role supplies a `GroupPolicy`.
It still takes the topology and the operator's messages from `cluster`. Removing that needs those types split in two, and
was not attempted.

## Two sets of checkers

The simulation's checkers and those of `fault-testing` test the same promises, and both recompute nets from fills. They
stay separate. One reads instrument IDs and integer prices in virtual time, and the other reads the public client's symbols and
decimals from a record. The shared part is a sum of about ten lines, which an adapter for both types would exceed. An error
in a shared checker would also blind both at once.

## The manual

It has 22 pages. Runs of past commits moved to [`runs/`](README.md#past-runs) with their commits, and their methods stayed in the
performance and testing pages. The bounds of the models are beside the models, and each planted bug's description is beside its
mutation. Market data is described by interface, as orders are. `scripts/check-links` runs in CI.

Removing the fixed order of `WebInterfaceTest` showed a dependence that nobody had declared. Its paging test got two pages
from 8,000 fills only while the other shard had no history, because a page ends after a round of reads, and a round is
divided among the unfinished shards. It now sends 12,000, which exceeds any page.
