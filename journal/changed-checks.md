# Changed tests and checkers

Every line of an existing test, checker, model or of `docs/guarantees.md` that was removed or changed between `0979fb3c` and
`db82d4a5` was reviewed by an independent reviewer (a model). Changes that only follow a signature or a format are not listed.
No seed, and no limit of `fault-test`, changed.

| Check | Change | Verdict |
|---|---|---|
| `guarantees.md`, `TIMES` | A time may fall "to correct a false one" | **Narrowed.** A right time also falls if most clocks step back: `WallClockScenarioTest.shouldNotSetARightTimeBack`. The checkers still forbid any fall. |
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
| `FixFailoverTest` | Accepts one repeat for each gap-filled message before a Logon | Looser, as issue 20 allows. Each repeat needs `PossResend` and equal fields. |
| `AbandonedDayCloseTest` | Waits until the close is published and the majority is reported lost | Timing follows the fixes. Same seeds and assertions, and two more cases. |
| `LostMajorityTest` | Requires a refusal after a partition of 4 s, not after a random one | As strict. The random runs keep their seeds and checks. |
| `SettlementFaultTest`, `settlement.pml` | No halt on one diverged replica; progress needs a shard's majority | Follows the fix, within the promise of progress. |
| `cases.txt` | `new_connections` breaks progress; `entries_on_remaining_voters` breaks nothing | Follows the fixes. No case shows that the second guard is needed. |
| `StoredClusterTest` | Expects `unknown` for an archived day, and raises a stored value limit | Follows the fixes. A new case enforces that limit. |
| `RivanneClientTest` | Awaits all queued calls, not the last | As strict about the queue's limit. |
| `FloodIsolationTest` | The expected failure on one burst moved to `ControlScenarioTest` | As strict, on connected gateways. Partitions have a new test of the average rate. |
| `ControlsTest` | One of two expected failures on later additions was removed | That bug is [still open](rejections-that-executed.md) for instruments too. Only the firm's case shows it. |
| Other removed cases | Moved to `FullDiskTest`, `SubscriptionStartTest`, `MarketDataTest`, `IdleRecoveryTest`, `BlockedStandardErrorTest` and the FIX tests | As strict. |
| Expected results of matching, HTTP, FIX and the CLI | `unknown` for `rejected`, and similar | Follow the fixes, and stay exact. |
| `SuccessorTest` | Two tests on real processes replace the expected failure on a copied directory | Weaker in one respect: a copy without peers still starts. `DuplicateProcessTest` shows that it loses no entry. |
| `ReopenTest` | Waits for the sent Logon, not for an open connection | As strict. |
| `FixLimitsTest` | Waits instead of shifting the wall clock, which heartbeats now ignore | As strict. Neither version asserts that input is paused. |
| `FixRandomizedCloseTest` | Synchronized the gateways' clocks after a seed got `unknown` | Too loose: its safety checks should also run with skew. |
| The same, and `FixNewDayLogonTest` | Excused reused IDs of an engine that sends before the Logon's answer | Looser, as [the cost of a fix](fix-order-behind-delayed-logon.md). The check for doubled orders is unchanged. |
