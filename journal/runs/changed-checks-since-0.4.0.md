# The changed checks since 0.4.0

The existing checks and promises that changed after `dcb685cb`. Each verdict is from an independent test (a model) that did not write the change.
Files that only gained tests are omitted. Nobody has reviewed the restorations in the last column.

## Found looser

| Check | Change and reason | Verdict | Restored |
|---|---|---|---|
| `Trader.checkDayRefusal` | Allows `trading_day_required` for a cancel or replace that is older than its order. Seed 37 met that new refusal. | Also excused an order of the same or an earlier day, and a firm that never reuses IDs | An order under that ID must have been sent with a later day than the change, and not be known as accepted before that. The firm must have named a day on that shard. `LaterOrderRuleTest` tests the rule. |
| `CreditLimitTest` | The default cap is smaller, so its cases set the cap to the limit, and retry until final. The overflow case trades with another firm, because self-trades now net to 0. | Lost the default cap, the number of counts before a decision, and the self-trade | Those cases run with both caps, except the one with 25,000 firms. They pin the counts before each decision to the observed 0 to 3. A new case self-trades beyond a `long`. |
| `TradeBusterTest` | Sets the limit after the fill, because a new limit has no headroom before a count | No longer busted a fill made under a limit | A new case does, and then uses exactly the released credit |
| `scripts/mutants.toml` | Credit mutants and two others follow rewritten code. Two were removed. | Nothing mutated `isExact` or `maxError` | `credit-decided-on-inexact-sums` and `credit-inexact-first-total`; `shouldPublishAnExactFirstTotal` catches both. `day-closes-before-uncross` matched no code; repaired, and caught. The others match their code, and were not run. |
| `FixDayOpenTest`, `FixDelayedOriginalTest`, `FixLateOpenTest`, `FixNewDayLogonTest`, `FixVenueClockTest` | Another session's new request has other terms, because with equal ones it may be a retry | None asserted what the old input gets | Each asserts `unknown: trading_day_required` for it |
| `SyncRecordSegmentsTest` | Replaces `SyncRecordFilesTest`, because the record is no file | Lacked the check of the mode | The check of the mode |
| `StoredBackupTest` | This release is 0.5.0, and a backup of 0.4.0 needs an upgrade step for the cap | The branch for a backup of this release does not run | No: it runs once a backup of 0.5.0 is stored |
| `RetryModelTest` (new, and cited by the guarantees) | Models retries across closes | Has wide exemptions | No |

## Found as strict or stricter

| Check | Change and reason |
|---|---|
| `NaiveVenue` (bands, valuation) | The band follows an interrupted request, and cancels only for an accepted one. Orders have the new valuation. |
| `BitFlip`, `LatentCorruptionTest` | A lost byte is excused only if faults took every intact copy. The set-up also waits for bytes beyond a snapshot. |
| `MixedBuildsTest` | Shares its set-up with new cases of a diverging leader |
| `UpFixture` | A simulated reboot deletes shared memory segments instead of files |
| `DataDirectoryVersionTest` | The format version is 7 |
| `CreditFaultTest` | The default cap must give exactly the limit, not up to five times it. The case with a paused ledger sets the former default cap. |
| `CreditPropertiesTest` | Continues until it has seen a rejection, which 4 of 36 runs lacked after 6,000 steps |
| `CreditChecker` | Also forbids the rejection of a limit buy that fits |
| `CreditInterfacesTest` | The printed bound of a low cap is the limit |
| `CredentialChecker` | No gateway may refuse a committed, unrevoked token |
| `AnswerRules` | Requires and permits `firm_value_limit` for a sell at an auction's reference price |
| `DayChecker` | Also forbids that a change with its session's day affects a later order with a named day |
| `StoredClusterTest` | Performs the upgrade step for the cap of 0.4.0 |
| `MatchingRoleTest`, `ReadQueueTest` | Confirm the read that a page of trades needs, and pass a `RequestScope` |
| The reproduction `non_ascii_path_stops_other_cluster` | [Its copy](../decisions/testing/changed-reproductions.md) also accepts a sync record in shared memory |

## Not reviewed

| Check or promise | Change and reason |
|---|---|
| Guarantees: retries, FIX, credit limits | A retry needs no flag to be safe, a replaced connection's requests never execute, and the default cap keeps the limit itself |
| Guarantees: "Defined behaviour" | Removed. Its cases are known issues again. |
| FIX's bound on repeated reports | **Wider:** unconfirmed reports are repeated, with a flag, if the gateway missed two session messages. Otherwise a fill can be lost. |
| A new FIX session resumes from now | **Narrower:** only if its Logon has `MsgSeqNum` 1 |
| `FixSessionTest` | Two requested reports must have `PossResend`; they had asserted the bug. One set-up order names its day, because an unanswered cancel precedes it. |
| `FixDayOpenTest.shouldNotExecuteRepeatOfDuplicateOnNextDay` | Expects the first rejection instead of `unknown` |
| `TransactTimeTest`, `TransactTimePropertiesTest` | Their session confirms each result. A duplicate keeps its rejection after a close. A cancel that is older than its order needs the order ID. |
| `TradingDaysTest` | An earlier day's cancel of a later order gets `unknown`; it had been required to execute |
| `ScheduleStateTest`, `TradingScheduleTest` | Two steps are the new `SUSPEND` instead of `CLOSE`. The second test iterates only the four daily steps. |
| `AuctionPhasesTest` | A volatility auction lasts its full duration at a close; the test had asserted the bug |
| `PhaseTableTest` | A start that lifts a halt no longer ends the auction; two cells had asserted the bug |
| `NaiveMarket`, `NaiveVenue` (phases) | A repeated start keeps the end, one that lifts a halt removes it, and 50 epochs follow any halt |
| `AuctionPriceTest` | Selects the participants first, which changes nothing for its earlier books |
| `credit.pml` | Rewritten for the new design. `within_limit` replaces `within_bound`, so it **no longer covers a raised cap**. |
| `ControlTimeline`, `ChangeChecker` | The new valuation, and a new rule for the order of changes |
| `Fault.LOOP_STALL`, `ChangeOperator` | A new fault, and a split before 30% of the changes. Both shift what each seed draws. |
| `fills.test.js` | Also requires the signs of busts and splits |
| `ClusterConfigurationTest` | The highest cluster version is 6 |
| `FlowRecorder` | The benchmark counts before its first order under a new credit limit |
| `RequestRoutingTest`, `ControlScenarioTest`, `FixResendTest`, `GracePeriodScenarioTest`, `WallClockScenarioTest`, `ReopenTest`, `IndexSegmentTest` | Share their set-up with new cases |
| `FakeVenue`, `SocketOffloaderTest`, `StaleCutTest`, `ClusterClockTest`, `ClusterStatusTest`, `NodeStatusBuilder`, `ApiOperations`, `TestShard`, the simulator's hosts and nodes | Fixtures and constructors follow the code |

## With the speed work and the remaining wrong answers

Independent tests (models) read these changes, unless the row says otherwise.

| Check | Change | Verdict |
|---|---|---|
| `RetryModelTest` | Lost its wide exemptions, and gained interfaces, clocks and an upgrade | Stricter. After a refusal it does not require that equal terms execute. |
| `FixRebuiltRetryTest`, `UnconfirmedRequestsTest` | A refused retry must stay refused on the next day, where it had to execute | **Looser** for a refusal that outlasts a close |
| `TradingDaysTest` | The retry of an executed order gets its first result | **Looser:** that case no longer checks that a rejection outlasts an archiving |
| `FixShardOutageTest`, `GracePeriodScenarioTest`, `FixGracePeriodTest`, `FixDisconnectTest`, `FixReconnectTest` | Five expected failures pass | As strict |
| `EarlierSchemaTest`, `CreditPropertiesTest`, `CreditVenue`, `StaleCutTest`, `FakeMatchingNode`, `IndexSegmentTest`, `IdSchemeChangeTest` | Follow the new messages and formats | As strict or stricter |
| `credit.pml` | Covers a raised cap and a skipped shard | Not reviewed |
| `ScheduleRecoveryTest`, `Scenario` | Moved into the simulator | The same assertions, and more. The fixed seeds draw other runs. |
| `SuccessorTest` | Waits until a started node has read its disk | As strict, but no longer reaches that race |
| `MachineTest` | Follows a new method | As strict |
| `FaultInjector`, `DiskRecoveryTest` | A fourth kind of worker had made their stalls weaker | Restored after the review |
| `MixedBuildsTest` | The test of a diverged leader's halt stops the gateways | **Looser.** As the review asked, its former body is now an expected failure of that known issue. |
| `RetryModelTest`, `TransactTimeTest`, `EarlierDayRequestTest`, `FixRebuiltRetryTest` | Four exemptions and expected failures for the [refusals that were undone](../bugs/fix/permanent-refusals.md) | **Looser** than the first row; not reviewed |
| `FlushSchedulerTest` | One case asserted the fixed turn, and was replaced | Not reviewed |
