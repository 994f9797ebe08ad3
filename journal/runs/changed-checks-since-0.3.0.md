# The changed checks since 0.3.0

A model that wrote none of these changes read the removed and altered lines from `0889f176` to `e66ab4d1`.
[Another review](break-boots-and-upgrade.md) covers Raft, recovery and backups.

| Check | Verdict |
|---|---|
| `docs/firms/guarantees.md` | No promise is weaker. "Defined behaviour" takes over known issues of 0.3.0, whose behaviour is unchanged. |
| `scripts/mutants.toml` | None is removed. `recovered-ledger-stays-open` matched no code, which made the script exit. Repaired, and caught. |
| Checkers and faults | Only additions. The simulator accepts a process's exit only as a superseded duplicate. |
| `FixRandomizedCloseTest` | **Was looser:** over 20 resends excused `busy`, but the queue holds 64. Seeds 1 to 24 and 264 needed that only behind 1,167. Now over 44. |
| `shouldNotExecuteFlaggedRepeatThatIsLostInGap` | Follows the rule that a repeat keeps its `TransactTime`. Its old input still executes again, which another test now asserts. |
| `FixDayOpenTest`, `FixLateOpenTest`, `FixVenueClockTest`, `FixNewDayLogonTest` | Follow the changelog's rules for repeats. Those for clocks are stricter. |
| `FixRepeatTest`, `FixSessionTest` | Some definite rejections became `unknown`, and one `trading_day_archived` became `trading_day_required`. The changelog names neither. Nothing executes. |
| `FixDisconnectTest` | A former expected failure passes with a period of 2 s instead of 1 ms. A shorter period still waits up to 1 s for held input. |
| `FixShardOutageTest` | The final save's partition now ends 300 ms after the close. A new test covers a longer one. |
| Grace periods, `ControlScenarioTest`, `SlowListenerTest` | Follow the changelog, with the same bounds. |
| Former expected failures of `WallClockScenarioTest`, `ControlsTest`, `TradingDaysTest`, bursts, Logons and a resumed gateway | Several now assert the old behaviour as defined. They are not fixes. |
| Set-up in `a3dc16b2` and `f97b612c`, `ApplySchedulerTest`, `OrderStoreTest` | As strict. The constants follow the code's. |
| `NaiveVenue` | The model was wrong: 0.3.0 also checked a limit order's value before its band. |
| `SearchIsolationTest`, `ShardHistoryTest`, `RecordCodecTest` | As strict. `RowFormatTest` replaces the tests of the deleted packer. |
| `EndedIdCacheTest` | As strict. The day left the key, because a change of days empties the cache. |
| `NettingTest.shouldBoundChunks` | **Looser:** it bounds a chunk's rows, as the code now does, and no longer its bytes. |
| Other settlement tests, `settlement.pml` | As strict. The model has no diverging replica; `SettlementFaultTest` has one. |

Two more changed later, and have had no independent review.

| Check | Change |
|---|---|
| `SuccessorTest` | Also waits until the copy has passed its check. Its limits and assertions are the same. |
| `MixedBuildsTest` | Alters the state of a follower instead of the preferred leader, and asserts that it does not lead. Standby connections changed the random draws of its seed, and the altered replica then led and gave clients its own reports, as the manual says it may. Of seeds 1 to 8, only that one had it lead, and failed. All eight pass now. |
