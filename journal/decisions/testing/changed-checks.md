# Changed tests and checkers

Every line of an existing test, fixture, checker, model, mutant or of `docs/firms/guarantees.md` that was removed or changed between `0979fb3c` and
`fd390942` was reviewed by an independent reviewer (a model), by reading. Changes that only follow a signature or a format are not listed.
One seed became an expected failure. No other was removed or changed, and no limit of `fault-test`.

| Check | Change | Verdict |
|---|---|---|
| `guarantees.md`, `TIMES` | Let a time fall "to correct a false one"; now it never falls within a shard | Was narrowed, and is [restored](../../bugs/trading-day/report-times-that-fell.md) except [at the upgrade](#narrowed-promises). The checkers forbid any fall. |
| `guarantees.md`, P1, P2, self-trades, failed syncs | State exceptions | Other pages already made them. |
| `load` | Excused `unknown_order` for any closed day | Too loose. It now asks whether the day is archived. |
| `MarketDataChecker` | Accepted a gap with any start, which could hide a repeat | Too loose. A gap now starts after the last trade. |
| `SimulatedClient` | After a history change, an expiry may have an epoch that only the lost history sealed | Follows the fix. Replayed reports now count as the new history's progress. |
| `RandomizedGroupRun` | Accepted a halt of a moving pair after any disk fault | Too loose. It now requires an empty disk, or a backup of one. |
| `ClusterConfigurationTest`, `ReadQueueTest` | Lost the refusal of an unlisted firm, and the limit on running reads | Restored, the first in `CredentialCases`. |
| `Trader` | A session's day may get `trading_day_required` | Follows the fix. Stricter on rising IDs and on mass cancels. |
| `LookupChecker` | A query may find the ID used up by a later day's cancel | Follows the fix, and only for a cancel that was sent before the answer. |
| `ControlChecker`, `AnswerRules`, `NaiveVenue` | Value orders at their fills' prices; the simulator draws more limits | As strict. |
| `ProgressCheck`, `Simulation`, `FaultInjector` | Pending requests must finish; a new fault | Stricter. Each seed now draws other faults. |
| `FixFailoverTest` | Accepts one repeat for each gap-filled message before a Logon | Looser, because the documented promise allows it. Each repeat needs `PossResend` and equal fields. |
| `AbandonedDayCloseTest` | Waits until the close is published and the majority is reported lost | Timing follows the fixes. Same seeds and assertions, and two more cases. |
| `LostMajorityTest` | Requires a refusal after a partition of 4 s, not after a random one | As strict. The random runs keep their seeds and checks. |
| `SettlementFaultTest`, `settlement.pml` | No halt on one diverged replica; progress needs a shard's majority | Follows the fix, within the promise of progress. |
| `cases.txt` | `new_connections` breaks progress; `entries_on_remaining_voters` breaks nothing | Follows the fixes. No case shows that the second guard is needed. |
| `StoredClusterTest` | Expects `unknown` for an archived day, and raises a stored value limit | Follows the fixes. A new case enforces that limit. |
| `RivanneClientTest` | Awaits all queued calls, not the last | As strict about the queue's limit. |
| `FloodIsolationTest` | The expected failure on one burst moved to `ControlScenarioTest` | As strict, on connected gateways. Partitions have a new test of the average rate. |
| `ControlsTest` | One of two expected failures on later additions was removed | That bug is [still open](../../bugs/matching/rejections-that-executed.md) for instruments too, so the case is back. |
| Other removed cases | Moved to `FullDiskTest`, `SubscriptionStartTest`, `MarketDataTest`, `IdleRecoveryTest`, `BlockedStandardErrorTest` and the FIX tests | As strict. |
| Expected results of matching, HTTP, FIX and the CLI | `unknown` for `rejected`, and similar | Follow the fixes, and stay exact. |
| `SuccessorTest` | Two tests on real processes replace the expected failure on a copied directory | Weaker in one respect: a copy without peers still starts, which [can lose an entry](../../bugs/consensus/forgotten-process.md) during a move. Stricter since: the copy must exit, and the successor must serve. |
| `ReopenTest` | Waits for the sent Logon, not for an open connection | As strict. |
| `FixLimitsTest` | Waits instead of shifting the wall clock, which heartbeats now ignore | Stricter. It now asserts that input is paused. |
| `FixRandomizedCloseTest` | Synchronized the gateways' clocks after a seed got `unknown` | Was too loose. It runs with skew again, and allows `unknown` for that much longer after the open. |
| The same, and `FixNewDayLogonTest` | Excused reused IDs of an engine that sends before the Logon's answer | Looser, as [the cost of a fix](../../bugs/fix/fix-order-behind-delayed-logon.md). The check for doubled orders is unchanged. |
| `FixRandomizedCloseTest` | Excuses every reused ID of a connection that answered no TestRequest, not only those of its last 1.5 s | Was too loose: a gateway that never sent the TestRequest excused itself. The limit of 1.5 s is back. |
| `FixDayOpenTest`, `FixVenueClockTest` | Expect `unknown` for a new order that is over 1 s old, and check the open with a mass cancel | Follows [the fix](../../bugs/fix/fix-unobserved-clock-step.md), and stays exact. Three expected failures now pass. A fresh order still executes while a shard's time is ahead, and the old order's `unknown` has an expected failure. |
| `FixVenueClockTest` | Adds an event at the false time | Follows the fix: a shard without one returns to the real time. |
| `SimulatedInitiator`, `ScriptedInitiator` | Timestamps follow the simulated time; output can be delayed | As strict. The simulated clock steps once it is 80 s from the real one, so a long case depends on the machine's speed. |
| `InitiatorClockTest` | Checks an interval, not one time | Follows the fix. The delayed request has lost its lower limit, but two other cases check both ends. |
| `WallClockScenarioTest` | Requires the real time during a short jump of all clocks, not a fall after it | Stricter. New cases cover long jumps, after which a shard with a report stands still, as in release 0.2.0. |
| `MatchingRoleTest`, `ConfirmedTimeTest` | The last event's time replaces confirmed times, whose test is removed | Follows the fix. `TimeResetTest` covers the new state. |
| `SoleVoterTest` | Requires `trust` after a dead node has left the placement | Follows [the fix](../../bugs/consensus/old-disk-of-a-sole-voter.md): the earlier expectation was the bug. |
| `OutdatedListingTest` | The gateway rejects only a firm outside the credential | Follows [the fix](../../bugs/client/delayed-attempt-after-an-addition.md). A new case forwards the other firms. |
| `ControlScenarioTest` | The delayed attempt must not execute; it had to | Stricter. |
| `ControlsTest` | A cancel during an addition is refused only behind a refused order | Follows [the fix](../../bugs/client/cancel-during-an-addition.md), with a case for each answer. |
| `SlowListenerTest` | Awaits the last trade, because delivery is now sliced | As strict: same events, order and time limits. One expected failure now passes. |
| `BlockLogTest`, `DownloadSpaceTest`, `DuplicateProcessTest`, `OrderFileTest`, `TradingDaysTest`, `SequenceGapsTest`, `UnwritableTopologyTest`, `HttpApiCases` | Expected failures became tests, or cases gained assertions | Stricter. |
| `IdleRecoveryTest` | Recovers across missed day closes, and refuses those of two archived days | Follows the fixes, with more cases. Missed fills and that refusal are expected failures. |
| `DataDirectoryOwnerTest` | A snapshot of unknown owner is kept but not loaded, where the start failed | Follows the fix. |
| `RecoveryDuringMoveTest` | Allows 20 ms for a handover, and adds seed 61 | As strict: no election fits into that time. |
| `TestGroup`, `RandomizedGroupRun` | A retired process may exit | As strict: only if its node has two processes. |
| `LayoutGuardTest` | Two cases were removed with a reverted fix | Restored with the next fix, and one more. |
| `mutants.toml` | Two mutants follow their code | `recovered-ledger-stays-open` had stopped applying with `fdeb068d`, and follows its code again. |
| `mutants.toml` | `fix-executes-poss-resend` names another test, and a new mutant names the old one | The mutant had survived, because the dating of a repeat now also stops it in that test. Two other tests failed with it. Each guard now has a mutant. |
| `write-stored-cluster` | Ignores an exit code if any row is `unknown` | Too loose. It now accepts only `trading_day_archived`. The stored answers have no other reason. |
| The testers' [three changed scripts](changed-reproductions.md) | Follow the fixes in their set-up | Two are as strict, and that of the clock jump is stricter. |
| `FixNewDayLogonTest` | Requires the execution of a pipelined burst, but lost its check for `unknown` | Was too loose. The check is back. |
| `RandomizedGroupTest` | Seed 169 of two voters with spare nodes became an expected failure | Was too loose: it fails with [the known halt](../../bugs/storage/second-format.md), but also accepted a violation of `SafetyChecker`. A test now requires `MAJORITY_DAMAGED` of that seed. |
| `DuplicateProcessTest` | The former expected failure allows fewer than two leaders, where it required node 0 | As strict on safety, **too loose** on progress. The ledger has no leader before the partition, so nothing is proposed. That hid [a wait](#narrowed-promises), which now has an expected failure. Partly repaired: it requires a leader after healing, but no commit. |
| `ControlScenarioTest` | The delayed attempt's call gets `unknown_firm`, not `timeout` | Follows [the fix](../../bugs/client/delayed-attempt-after-an-addition.md), but **looser**: only the `timeout` showed that an attempt was delayed. It now requires that the call has no result while its gateway is blocked. |
| `HeapLimitTest` | One case replaces those on a fifth and a half of the peak | Follows [the fix](../../bugs/matching/books-never-shrank.md). It requires a third of the peak and three quarters of the count before it, with numeric IDs only. |
| `HeapBudgetTest` | Lost the case in which empty states never exceed the limit | Follows that fix, which releases them. `HeapLimitTest` still requires trading after the cancels. |
| `FixBacklogTest` | Expects `unknown` for `busy` | Follows [the fix](../../bugs/fix/fix-busy-after-stored-rejection.md). Stricter: it checks the repeat, and a new case keeps `busy`. |
| `HeapBudgetTest`, `HeapLimitTest`, `FixDisconnectTest`, `FixNewDayLogonTest` | Expected failures became tests | Stricter. The mass cancel behind a first Logon remains one. |
| `LayoutGuardTest` | An expected failure names its exception | Stricter. |
| `SlowListenerTest`, `ClusterIdentityTest`, `DrainTargetTest`, `TopologyPublicationTest`, `SimulatedInitiator`, `ScriptedInitiator` | Shared set-up, and options that are off by default | As strict. |
| New expected failures of `BlankDiskTest`, `DuplicateProcessTest`, `StaleBootTest`, `TradingDaysTest`, `IdleRecoveryTest`, `HeapLimitTest`, `WallClockScenarioTest`, and the tests of FIX and grace periods | Added | Each was run, and fails for its stated bug. `shouldRefuseTrustIfTheOnlyReachablePeerHasNoEntry` accepted any exception, and now names one. `shouldRefuseCheckpointsThatExceedTheHeap` would pass with 767 of 768 checkpoints stored, which is four heaps; it now allows one heap. |
| `FixRepeatTest` | Two rows lost the repeat with `PossResend` and without `OrderID` | **Looser**, because that part of a fix was undone; the README lists the bug. Its expected failure and `shouldStateLiveOrderIfClosedDayRejectedEqualRequest` send the same requests, so both can never pass. |
| `MachineTest` | A new expected failure requires over 300 MiB for 64 shards | Weak. `recovery.md` requires 512 MiB, and [the intended fix](../../bugs/matching/resting-orders-fill-the-heap.md), smaller caches, would not make it pass. It now requires 512 MiB. |

## From `79908c8e` to `692b47d4`

A model that wrote none of these changes read the removed and altered lines of tests, checkers, mutants and guarantees. No test or mutant was removed.

| Check | Change | Verdict |
|---|---|---|
| `ControlChecker`, bands | A band may cancel a limit order | Follows the new rule for stale orders, but was **too loose**: it accepted a bid below the band. It now requires a price through it. |
| `RandomizedGroupRun` | Resumed restarts took a third of the draws | **Was looser**: as many fewer crashes, reboots and disk faults. They have their old rates again, and resumed restarts come on top. |
| `ControlChecker`, `AnswerRules` | A reduction passes a halt, a close and a band | Looser, and justified by the documented rule. Both require the same price and no higher quantity. |
| `BookChecker` | An auction's fill has no aggressor, and not the resting order's price | Justified. It still checks limits and priority, and `AuctionChecker` the uncross. |
| `InstrumentCheck` | Unsolicited `price_band`; takes the venue's reference price if a day may close during an auction | Justified. The order must be the best and priced through the band, and the uncross within the model's interval. |
| `SimulatedOperator` | No halt or band overlaps an auction of its instrument, except those of `AuctionOperator` | Narrower. Accepted, because an auction lifts the one and moves the other. |
| `PackedBlockTest` | Packing on several threads only for version 5 | Justified: earlier versions are packed at once. The other properties cover both. |
| `RecoveryTest` | Ignores `trustedLineageId` | Justified: it differs between nodes. |
| `RecoveryProcedureTest`, `RestartBesideDeadReplicaTest` | The wait for `trust` needs a reboot | Follows resumed boots. New cases cover an old copy. |
| `RowFormatTest`, `OrderStoreTest`, `PriceLevelsTest`, `NettingTest`, `ShardLimitsTest`, `ShardEpochsTest`, `EpochProposerTest` | New formats, sizes and methods | As strict. `ShardEpochsTest` lost an assertion on its own input. |
| `OverloadTest`, `InFlightRequestsTest`, `DeployTest`, `MarketDataChecker` | A fifth of the backlog; shrinking; gateways in zones; crossed books | Stricter |
| `SmallHeapTest` | 64 shards need 576 MiB, not 512 | As strict, but the least heap has risen. |
| Two mutants | Other text | They plant the same bugs. Not run for this review. |
| Guarantees, fault model | A machine's memory that is restored with its disk is not tolerated | **Narrowed**, as the cost of resumed boots. A virtual machine's snapshot with memory also defeated the earlier rule, since its process never restarts. |
| Guarantees, P1 | A FIX retry must keep its `TransactTime` or have `PossResend` | **Narrowed**, and justified: after a close, any other repeat has the bytes of a new order. "Defined behaviour" already said so. |
| `d3bfce67` | `busy` needs over 44 resends, not 20 | Stricter |
| `97d95c2a` | A mutant's text | The same bug |

## From `203681f7` to `7f23dd3e`

A model that wrote none of these changes read the removed and altered lines of tests, checkers, models, mutants, guarantees and the load generator.
No test, mutant or promise was removed, and no existing workload of the load changed.

| Check | Change | Verdict |
|---|---|---|
| `SimulationTest` | Adds seeds after the 40th, up to 160, until every rare event has occurred | As strict on promises: the same 40 seeds run, and any further one must pass too. **Looser** on coverage, since an event may be four times as rare. Accepted: every former event is still required, and seven more. |
| `Simulation.checkCredit` | Recomputes its expectation at each comparison | Justified: a disconnect can still cancel orders. The expectation comes from the reports alone, and must be met exactly. |
| `OverloadTest` | The limits are parameters, and requests have sequences | As strict. The earlier cases keep their limits and assertions. |
| The load's postponed orders | A cancel without a target waits while new orders are postponed; it became a passive order | Not easier. The mix stays that of the file, and latency counts from the scheduled time. Overloaded runs are not comparable with earlier ones. |
| `RequestSample` | Releases evicted requests in groups of 32 | The same sample and retries. Up to 31 more records stay tracked. |
| `mutants.toml` | Three mutants no longer matched their code once | **Broken:** `check-mutants` exited before its first build. They follow their code again. |
| `wrong-closing-price` | Other text | The same bug. Not run for this review. |
| `membership.pml`, `boots.pml` | The two retained voters of an exchange are a quorum | Follows the code. A new case fails without the new guard. |
| Checkers of the simulation, `check` and `audit` | Count busts, splits and credit | Stricter. A bust may be missing from market data only on a day that may be archived. No checker of a cluster requires that an order within its credit limit is accepted. |
| `BlockLogTest` | 64 open files, not 16 | Follows the larger pool, and stays exact. |
| `SocketOffloaderTest`, `WarmUpPolicyTest`, `EarlierSchemaTest`, `LoadBalancingTest`, `VerdictEquivalenceTest` | New thresholds, cases and methods | As strict. |

## Narrowed promises

The other pages were compared with those of `ddc2b944`, and then with those of `ca25d2fe`.

| Promise | Now | Verdict |
|---|---|---|
| A report's time never falls | It falls once at the upgrade if it is over 10 s ahead of most clocks, even if it is right | **Narrowed.** `matching.md` and the README say so. An expected failure of `MatchingRoleTest` shows it. |
| A minority may have two processes under one name | Entries can be lost if a new voter's handshakes are all lost during a move | **Open bug.** `consensus.md` and the README say so. Release 0.2.0 did not promise it. |
| The grace period starts at once on a close | Up to 1 s later for a FIX session with held input | **Narrowed**, as [the cost of a fix](../../bugs/fix/fix-held-input-at-disconnect.md). `matching.md` and the README say so, and `FixDisconnectTest` has an expected failure. |
| Without a resend flag, an earlier day's `ClOrdID` is a new request | In a day's first 2 minutes, an order that is over 1 s old gets `unknown` | Narrowed, as [the cost](../../bugs/fix/fix-unobserved-clock-step.md) of not trading twice. |
| A group makes progress while all of its replicas run | A sole voter also waits for the nodes of earlier placements, or for `trust` | Narrowed, as [the cost](../../bugs/consensus/old-disk-of-a-sole-voter.md) of losing no order. |
| `rebalance` fills each running node | Not one below its reserve of disk space | Narrowed, as [a fix](../../bugs/storage/drain-into-a-full-node.md). |
| An order file may have any line ending | Its last row needs one if it could have been cut | Narrowed, as [the cost](../../bugs/command-line/truncated-rows.md) of executing no cut row. |
| Restores share no ID within 11 months | 54 days if the earlier one was from the backup of a restored cluster | States [an open bug](../../bugs/recovery/restores-of-two-backups.md). |
| A shard holds 4,000,000 resting orders | Fewer on a small heap, and a dominant firm gets `disk_full` first, also for a follower's heap. 64 shards need 512 MiB. | Narrowed, as [the cost](../../bugs/matching/resting-orders-fill-the-heap.md) of not exhausting the heap. |
| A group makes progress while a majority is connected and has caught up | With two processes of one ledger node, one more restart can make all five suspect, until they reach the surviving process | **Narrowed**, as [the cost](../../bugs/consensus/forgotten-process.md) of losing no entry. Shown in the Raft core. The README says so. |
| The same | A shard with one voter down can wait after a stale learner's promotion | States [an open bug](../../bugs/consensus/forgotten-process.md), in `consensus.md` and the README. `StaleBootTest` shows it. |
| A minority with an old disk heals by itself | One from before the first election halts two voters during a change | **Narrowed**, as [the cost](../../bugs/storage/second-format.md) of detecting a second format. The README says so. |
| No earlier attempt of a stream executes after `unknown_firm` | Not always below cluster version 4, where the client now reports that rejection after an unanswered attempt | **Narrowed** for a new client on a cluster of 0.2.0, as [the journal](../../bugs/client/delayed-attempt-after-an-addition.md) and the README say. |
| Settlement continues beside a follower that saves disk space | It can wait if that disk fills while the other follower catches up | **Open bug.** [The journal](../../bugs/storage/returning-voter-beside-a-full-follower.md) and the README say so. |
| A repeated FIX request gets its first rejection | `unknown` first if the order's status cannot be stated; another rejection after an archiving or a reuse of `OrigClOrdID` | The first follows [a fix](../../bugs/fix/fix-busy-after-stored-rejection.md). The others are [open bugs](../../bugs/fix/fix-repeated-order-id-rejection.md) in the README. |
| A FIX mass cancel leaves no earlier order live | After a reset, the earlier connection's requests can execute behind it for 5 s | States [existing behavior](../../bugs/fix/fix-held-input-at-disconnect.md). No order across connections was promised. |
| Beyond the order rate, orders are `busy` | A FIX repeat gets its first outcome | Follows [a fix](../../bugs/fix/fix-reports-behind-rate-limited-repeats.md). Nothing executes. |

`InstrumentChangeTest` required every change to be applied. Since `e543ba82` it requires an instrument's changes to be applied through its delisting, and withdrawn after it. A second reader
found that as strict, because each record still has exactly one allowed state.
