# Design review

The code was read against its style models (Parity's small matching API, etcd's pure consensus core,
TigerBeetle's bounded queues, Aeron's single-threaded agents) with four questions. Is the path of an
order direct? Does each class have one job? Is any logic written twice? Is anything written by hand
that a library does?

## Method and coverage

Read in full: `node`, `cli`, `operator`, `archive`, `fix`, `web` and `client`. Read in large part:
`gateway` and `replication`. Of `matching`, `history` and `settlement`, only the classes that an order
passes. `raft`, `storage`, `transport`, `load`, `verification`, `simulation` and the tests had only
spot reads and these scans of the whole tree:

| Scan | Result |
|---|---|
| Runs of 6 or more similar lines | 579 pairs. 565 share only their shape, mostly constructors and option declarations. Of the other 14, those inspected are accessors, record copies and option lists. |
| Method bodies with similar token sequences | 2 pairs, both real |
| Every declaration against its references, from the compiler's tree | About a dozen dead methods and fields |
| Dependencies between packages | Cycles in `cli`, `operator`, `cluster` and `server` |
| All words of all identifiers, and the first word of each method | About 80 names to change |

The wrong guess was that a line-based scan would find the repeated logic. Almost every repeat below
is one to five lines long, or was written twice in different words. Reading found them.

## The path of an order

It is direct. A request crosses one gateway loop and one shard loop, no class on it takes a lock, and
`ShardState`, `MatchingEngine`, `OrderBook`, `ShardEpochs` and `Ledger` have no I/O. No algorithm or
data layout on it was changed, so no benchmark was repeated for this review. Three things made it hard
to follow:

- The state machine of a shard was a private class inside `MatchingRole` that used nine of its
  fields. It is now `ShardStateMachine` with a `MatchingContext`, like the ledger's.
- `ShardLeader`, `MatchingLink` and `NetsCursor` each named two different classes. The second ones are
  now `LeaderTracker`, `SettlementLink` and `NetsPager`.
- The architecture page skipped the services, the return path and the netting on the shards.

## `cli` was five modules

It had 13,560 lines. They included the start-up of a node, three of its network services, the
certificate authority, the configuration formats and the fault injector.

| Module | Lines | Job |
|---|---:|---|
| `console` | 1,100 | Errors, CSV and TOML input, table output |
| `deployment` | 2,750 | Plans, `cluster.toml`, certificates |
| `server` | 1,030 | The process of one node |
| `orchestration` | 1,640 | Clusters of real processes, and faults |
| `cli` | 6,850 | Commands |

Moving the code to other packages of `cli` was the cheaper option, but only a module keeps a command
from being used by the server. `ArchitectureTest` now also refuses picocli outside `cli`, and any
cycle between packages.

## Logic that was written more than once

| Logic | Copies | Now |
|---|---:|---|
| "Is this peer the operator?" | 10 | `OperatorAccess` |
| One unanswered request on a connection | 3 | `SerialResponder` |
| The SplitMix64 finalizer, which 13 other classes reached through `ClientOrderId` | 2 | `BitMixer` |
| Linking a C function; evicting the page cache | 3; 2 | `Libc`, `PageCache` |
| Checking a version byte; decoding a list | 4; 2 | `FormatVersions` and `ListCodec`, moved down to `codec` |
| A TLS context that follows the certificate | 2 | `ListenerTls` |
| The range of an option | 11 | `InputException.checkRange` |
| Resolving a typed symbol, or refusing it | 4 | `SymbolResolver` |
| Names of roles and groups, all firms, the cash symbol | 4 to 8 each | `Role`, `GroupNames`, `ClusterConfig`, `NetChange` |

The errors for an option out of range and for an unknown symbol now have one wording each.

Sharing `PageCache` broke `PeerBenchmarkTest` at first: the new dependency on `storage` put Rivanne's
Agrona ahead of the newer one inside Aeron's jar. The dependency now excludes it.

Deleted as dead: the term of the log's reset record, three fields of `RaftStatus`, the wire code of
`ResultStatus`, four methods without a caller in the product, and the fallback from `setsid` to
`nohup`. No command-line option turned out to be unneeded.

## Bugs

All three were found by reading, and none was observed in a run.

- `instrument halt --all` took its instruments from a listing read that returns nothing after 3 s. It
  could report success while instruments added from another cluster directory still traded. Each shard's
  own listing now decides, and `ControlScenarioTest` covers it.
- A gateway's first loop confirmed a revocation as soon as it had queued the closing of sessions on the
  other loops. A stalled loop could accept an order that was sent after `revoke` had returned. The
  confirmation now passes through every loop. No test stalls a single loop.
- A temporary cluster behind proxies lost its storage options.

## Left as it is

| Finding | Why it stays |
|---|---|
| `verification`, the simulation's checkers and the audit repeat matching, netting and the hash chain | A checker that shares code with the product cannot find its faults. |
| `OrderFile`, the HTTP `RequestParser` and `OrderTerms` apply the same defaults to an order | Each names a bad value in its own terms, and a common field interface would be longer than the three. |
| `load` has its own four-line `Futures.queryAll` | It must depend only on the client library. |
| `FirmThrottle` and `RateLimiter` are both token buckets | One is shared between threads, and the other must not pay for that. |
| `TopologyEditor`, `Replacement` and `ListingFiles` edit TOML with regular expressions | Jackson drops the operator's comments. Each parses its result before writing it, and the last two compare it with the expected content. |
| `NodeProcesses` names the main class and reads `node-jvm.options`, which are in `cli` | `rivanne node` is the one way to start a node. It is the only upward reference. |
| `ClusterFileResolver` and `TopologyReplicator` poll on threads that the simulator does not run | Moving the topology into the ledger's log is a redesign. System tests cover them. |
| `send`, `start`, `stop`, `close`, `clear`, `wrap` and `of` have no noun | That is Java's convention when the receiver is the object. |
