# The changed checks since 0.4.0

The existing checks and promises that changed after `dcb685cb`. The first two tables are from an independent test (a model). The others are from
an independent review (a model), which also read the checks of those two tables, up to commit `b93a0c3c`. Neither wrote the changes. Files that only gained tests are omitted.

## Found looser at first

| Check | Change and reason | Verdict | Restored |
|---|---|---|---|
| `Trader.checkDayRefusal` | Allows `trading_day_required` for a cancel or replace that is older than its order. Seed 37 met that new refusal. | Also excused an order of the same or an earlier day, and a firm that never reuses IDs | An order under that ID must have been sent with a later day than the change, and not be known as accepted before that. The firm must have named a day on that shard. `LaterOrderRuleTest` tests the rule. |
| `CreditLimitTest` | The default cap is smaller, so its cases set the cap to the limit, and retry until final. The overflow case trades with another firm, because self-trades now net to 0. | Lost the default cap, the number of counts before a decision, and the self-trade | Those cases run with both caps. They pin the counts before each decision to the observed 0 to 3. A new case self-trades beyond a `long`. |
| `TradeBusterTest` | Sets the limit after the fill, because a new limit has no headroom before a count | No longer busted a fill made under a limit | A new case does, and then uses exactly the released credit |
| `scripts/mutants.toml` | Credit mutants and two others follow rewritten code. Two were removed. | Nothing mutated `isExact` or `maxError` | `credit-decided-on-inexact-sums` and `credit-inexact-first-total`; `shouldPublishAnExactFirstTotal` catches both. `day-closes-before-uncross` matched no code; repaired, and caught. |
| `FixDayOpenTest`, `FixDelayedOriginalTest`, `FixLateOpenTest`, `FixNewDayLogonTest`, `FixVenueClockTest` | Another session's new request has other terms, because with equal ones it may be a retry | None asserted what the old input gets | Each asserts `unknown: trading_day_required` for it |
| `SyncRecordSegmentsTest` | Replaces `SyncRecordFilesTest`, because the record is no file | Lacked the check of the mode | The check of the mode |
| `StoredBackupTest` | This release is 0.5.0, and a backup of 0.4.0 needs an upgrade step for the cap | The branch for a backup of this release does not run | No: it runs once a backup of 0.5.0 is stored. `BackOfficeTest` and `RestoreIdentityTest` check that refusal. |
| `RetryModelTest` (new, and cited by the guarantees) | Models retries across closes | Had wide exemptions | [In part](#the-exemptions-of-the-retry-model) |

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

## Restored by the review

Nobody has reviewed these restorations.

| Check | Finding | Restoration |
|---|---|---|
| `RetryModelTest` | The refusal of any request of a firm excused the refusal of its later orders. Two further conditions excused nothing. | Only a refusal of the request that the order may repeat counts. The two conditions are deleted. |
| `TransactTimeTest` | Two exemptions of the model had no expected failure: a refused cancel on a later day, and a mass cancel from before the upgrade | Each has one |
| `CreditLimitTest` | The case with 25,000 firms had lost the default cap | It runs with both caps |
| `scripts/mutants.toml` | `silence-of-an-unread-socket` **survived**, because a lease now returns the socket long before a link counts as silent | `socket-lease-never-expires` replaces it, and is caught. No test pins `checkReadProgress`, which is now a second guard. |
| `FixDelayedOriginalTest` | `fix-arrival-dates-request` **survived**, because equal terms now refuse the delayed order too | A new case with other terms catches it |
| `EntryBuilderTest`, unchanged | `draft-captures-unflushed-index` **survived**, also in `VerdictEquivalenceTest`, because the first draft now completes every flush. `verdict-trusts-outdated-prefetch` **survived** its test, whose prefetch preceded every request. | Each case starts with an earlier draft or request, and catches its mutant |
| `credit.pml` and its README | Claimed to cover an auction's end, whose check was removed | They no longer do |

The other 16 new or changed mutants and 64 unchanged ones were run, and all were caught. No mutant of 0.4.0 is gone, and each of the 100 matches its code once.

**One open bug.** With `-DretryModel.runCount=900` instead of 100, the model finds a refused retry of an order that later executes. The original is from before the upgrade, the next day has reused its ID with other terms,
and the retry carries that day. By reading, `RetryGuard.needsRefusalRecord` sees only the later use and records nothing, so the archiving of the first day ends the refusal. The manual says that it lasts.
`TransactTimeTest.retryOfAnOrderOfVersion5ThatWasRefusedAfterAReuseStaysRefused` is expected to fail. In 3,000 runs, the model found no other kind of violation, and none without an upgrade.

## Still looser than in 0.4.0

| Check | What it no longer catches | Why it stays |
|---|---|---|
| `FixDayOpenTest`, `FixDelayedOriginalTest`, `FixLateOpenTest`, `FixNewDayLogonTest`, `FixVenueClockTest`, `FixSessionTest`, `ReferenceRejectionsTest`, `TransactTimePropertiesTest` | The refusal of a new request with the ID and terms of another session's, or of an unconfirmed one | It has the bytes of a retry. The first five assert the refusal. |
| `TransactTimeTest.cancelThatIsOlderThanTheOrderNeedsItsOrderId`, `TradingDaysTest.shouldNotApplyYesterdaysCancelToTodaysOrder`, `Trader.checkDayRefusal` | The refusal of a cancel that is older than its order, even under an ID that was never reused | It may be the cancel of a lost order |
| `DuplicateProcessTest.assertOriginalCompletesNoQuorum`, in four tests | A superseded process that runs on until the other has shown that it is alive | The exit at once also ended a node's only process. The assertions on leaders and entries are unchanged. |
| `EarlierSchemaTest` | The end of an old client's session at a bust, which it now requires | That client had missed the bust silently |
| `AnswerRules` | A wrong `firm_value_limit` for a sell in an auction during which a day may close | The checker does not know that reference price |
| `credit.pml` | A raised cap below the limit | With a limit of 3 and a cap of 2, one search found no violation in 17,881,875 states. It exceeds the depth limit of `check`, so it is no case. |

## The exemptions of the retry model

The review switched each condition off in turn. The model fails without any of the four below, so none is idle. Each is a [known issue](../bugs/fix/permanent-refusals.md) with an expected failure.

| Exemption | What executes |
|---|---|
| `isForgotten`, without a refusal | The rebuilt retry of an archived request from before the upgrade |
| `isForgotten`, after a refusal | The rebuilt retry of a cancel, after the next close |
| `meansOnlyUse` | A lost cancel without a day, on a later order, after an archiving |
| `hasCancelledFirst` | A lost order on the day after its session's confirmed cancel, also with its first `TransactTime` |

The model has no replace and no mass cancel. `EarlierDayRequestTest` requires the last execution in one test, and forbids it in an expected failure that differs only in its time and number.

## Found as strict by the review

| Check | Change and verdict |
|---|---|
| `FixRebuiltRetryTest`, `UnconfirmedRequestsTest` | New since 0.4.0. They now require that a refusal outlasts a close, and that the request executes with its day. One case delays a Heartbeat; it also passes with its former body, and catches its mutant. |
| `TradingDaysTest`, the retry of an executed order | It had required a rejection instead of the first result. The next case checks that a rejection outlasts an archiving. |
| `MixedBuildsTest` | The case of 0.4.0 is unchanged. Only the new case of a diverged leader stops the gateways, and its former body is an expected failure. |
| `SuccessorTest` | It had required the exit of the process whose disk was the current one. No system test now starts that race. |
| `FlushSchedulerTest` | The replaced case is the row for 2,000 ms of a new one. The fixed rate at shorter round trips was given up by design. |
| `FaultInjector`, `SimulationMain`, `DiskRecoveryTest` (commit `14d09b2e`) | Each kind of worker stalls in 70% of those faults, as before, and every seed has its general run |
| `DiskHealthTest`, `RandomizedGroupRun` | Only the new kind of worker and the new kind of run have other rules |
| `ChangeChecker`, `ControlTimeline`, `PresenceChecks`, `ChangeOperator`, `Fault`, `Scenario`, `SettingsGenerator` | New rules and faults, which shift what each seed draws |
| `credit.pml`, `boots.pml`, `membership.pml`, `cases.txt` | The bound is the limit itself, and every guard has a failing case. The quick credit cases were run. |
| `AuctionPhasesTest`, `AuctionPriceTest`, `ScheduleStateTest`, `TradingScheduleTest`, `PhaseTableTest`, `NaiveMarket`, `NaiveVenue`, the two reports with `PossResend` in `FixSessionTest` | As exact, for the new rules |
| `FixResendTest`, `FixShardOutageTest`, `FixGracePeriodTest`, `GracePeriodScenarioTest`, `CreditBoundTest`, `IndexSegmentTest`, `BlockPackerTest`, `NodeWarmUpTest`, `fills.test.js` | Stricter |
| `RequestRoutingTest`, `ControlScenarioTest`, `WallClockScenarioTest`, `ReopenTest`, `MachineTest`, `ClusterConfigurationTest`, `FlowRecorder` and the fixtures | Share their set-up, or follow the code |

`.ci/run`, `testing/system-tests/interfaces`, the stored clusters and the stored backups are unchanged. No test was disabled.

Every test that lost `@ExpectedToFail` kept its body, with these exceptions:

| Test | Change |
|---|---|
| `IndexSegmentTest.shouldDetectAValidPageThatOverwroteAnotherAfterARestart` | Uses the new format. The old format has its own expected failure. |
| `CreditBoundTest.shouldRenewTheCapsOfHealthyShardsWhileAnotherShardIsDown` | Rewritten for the new counts, with eight orders instead of one |
| The late gateway in `GracePeriodScenarioTest` | Shares its set-up |
| `TransactTimeTest.cancelWithTheIdsOfAConfirmedOneOfVersion5IsExecuted` | Replaced by `cancelWithTheIdsOfOneOfVersion5NeedsItsReport`, in which the cancel executes only with its report confirmed |
| `ReportRangesTest.shouldNotConfirmReportsThatASessionOfAnEarlierReleaseHasSkipped` | Its assertion moved into the test before it |
| `EarlierDayRequestTest.shouldNotExecuteALostFixOrderOnTheDayAfterItsCancel` | Inverted when its fix was undone; see above |

## Promises that the manual states more weakly

The guarantees page has no weaker row. Its row on retries lost its condition for FIX, so it now promises **more** than the [FIX page](../../docs/firms/fix.md#repeats) and the known issues allow.
The verdicts on keeping a promise come from reading the code's tests and the journal. "Stated" means in the README's known issues or the changelog's upgrade steps.

| Promise of 0.4.0 | Today | Could it be kept? | Stated |
|---|---|---|---|
| A closed day's `ClOrdID` with a later `TransactTime` is a new request | With equal terms, only for the session that has confirmed the result | No: retries would execute twice | Yes |
| Only a cancel that may mean a closed day's order is refused | Also one that is older than its order, as after a step back of a clock that is off by over 240 s | No: it would hit a later order | In part: not for a FIX ID that was never reused |
| A resent order gets its first outcome or a stale rejection | Or `unknown`, after 3 s of a rate limit | Not without holding up the shard's reports | No |
| A resent cancel executes | Not after a Logon that was too low, a change of credential or a reset | No: it may have executed before | No |
| Arrived reports are not repeated after a disconnect | They are, with a flag, if the gateway missed a session message | No: a rejected fill would be lost | No |
| A new FIX session starts from now | Only with `MsgSeqNum` 1 | No: a token rotation would lose fills | Yes |
| A Logon with contradictory numbers is refused | One that is too low passes after a refused reset | Only with the lockout of an engine that has reset | In part: the known issues imply it, and the changelog lists the fix |
| After a disconnect, messages that were read are processed for 4 s | Until the next Logon | No: they could follow its mass cancel | No; the changelog lists the fix |
| A Logon needs the shard that stores its session | It needs two of three stores, and both shards after a recovery of the ledger | Only with the outage that one shard caused | In part: not for the recovery |
| A grace period starts at once on a close | 3 s after the venue ends a session, and up to 60 s for FIX while a gateway is silent | Only by cancelling healthy clients' orders. The 60 s are a choice. | Yes for FIX; no for the 3 s of other clients |
| A request beyond the window waits 5 s | It is `busy` at once if it would wait over 3.5 s. A session that retries in order can wait longer. | **Yes.** It trades acceptances for earlier refusals. | The longer wait only; the changelog lists the other under speed |
| After `disk_full`, every uncross waits for 50 epochs of accepted orders | A full heap delays a session's last auction by at most 600 epochs | No: the day close, which frees the heap, waits for it | No, and the changelog says that no auction uncrosses then |
| A schedule needs no operator | A closing auction that an operator starts after `close` holds up the day close | No: its orders would expire | Yes |
| The day closes once every closing auction has ended | Unless it is halted or suspended | Only if one halt may stop the day close | No |
| `resume` gives the schedule's phase | An auction that was halted across `close` first uncrosses | Only by discarding that auction | No |
| Without a ledger majority, phases stay | A shard also refuses orders from 1 s after the end of trading | No: it would trade after the close | No; the changelog lists the fix |
| After an outage, a running auction uncrosses first | It can be taken over or suspended, and none uncrosses within 5 s | No: firms could not cancel | No; the changelog lists the fix |
| A step needs the clocks of a majority of all nodes | Or of those that answer, and of every group | No: a zone's loss would stop the schedule | No; the changelog lists the fix |
| A change for the open day applies at once | After an earlier split, and not before `reopen --confirm` | No: changes would overtake each other | No; the changelog lists the fix |
| Operators' commands work before `reopen --confirm` | No change or uncross applies | No: they would act on lost controls | No; the changelog lists the fix |
| `reopen --confirm` needs only leaders | With a schedule, also clocks that agree | No: it must choose the phase | Yes |
| A superseded process exits | Once both compete for a peer | No: a node's only process could exit | Yes |
| The default cap is a sixteenth of the limit | It is 1/128, and a new limit is `busy` until a count | No: firms could pass the limit | Yes |
| In an auction, a sell counts at least at the reference price | One that rested before it keeps its limit price, also after a replace that does not raise its quantity | Only by rejecting such a reduction | No |
| An old client gets a bust's nets | Its session ends | No: it would miss the bust | Yes |
| Every rejection but `not_authorized` uses its ID | Nor does that of an unsupported FIX field | Only the text changed | No |

## Not reviewed

- The changes to `docs/contributors`, `docs/performance.md` and `docs/operators/commands.md`, and the bodies of the tests that are new since 0.4.0. In those tests, only removed assertions were searched for.
- The copy of the reproduction `non_ascii_path_stops_other_cluster`.
- The steps of `credit.pml` against the code. The `full` cases, the other models and the 16 unchanged mutants that name `SimulationTest` were not run, nor was any system test.
- Tests that changed after `b93a0c3c`. An independent test (a model) read those of the lost snapshots and the superseded process, and found them as strict or stricter. Nobody has reviewed the stricter `ReplicatedCheckpointTest`,
  the removal of the three `FixReconnectTest` cases with the undone `3ebf0526`, or the restorations that this review made.
