# The release check of 0.4.0

A model that wrote none of the product checked the product code of `482ce673`, after a first pass on earlier commits. The runs shared
14 CPUs at a load average of up to 440, so none of their times is a measurement. `b007a462` and `959f98ea` changed the product later.

## Finds

| Find | Shown by | Outcome |
|---|---|---|
| A shard that missed the open rejected the closing auction's orders | `check_days.py`, first pass | [Fixed](../bugs/trading-day/missed-open-skips-closing-auction.md) |
| `add-node --zone` was refused in a cluster with only racks, although 0.3.0 had no other option | Three of the testers' scripts | Fixed: it names the rack there |
| The new `protocol.Trade` made `client.Trade` ambiguous under wildcard imports | One script | Renamed; `ArchitectureTest` forbids a shared name |
| The simulator never checked post-only, fill-or-kill or immediate orders | Reading its checkers, after seeds had passed without the post-only rule | Checked now. The mutants `post-only-trades` and `fill-or-kill-trades-in-part` are caught. |
| No recorder of real processes covered schedules, credit limits, the feed or instrument changes | The list of promises | `record_days.py` and `check_days.py` |
| A later logon no longer changes the grace period of resting orders, as 0.3.0 promised | `reconnect_keeps_old_grace_period`, which fails | [By design](../decisions/gateway/period-of-each-order.md), with an upgrade step |

## Runs

| Check | Result |
|---|---|
| `fault-test --seed 360001 --faults 40 --matching-nodes 4 --shards 8 --load-rate 10000` | Passed: 110,164 attempts, 1.8M audited fills |
| A hot shard with late cancels, unordered IDs and retry storms at 60,000/s, with `record` and 3 faults | Load, `check` and `audit` passed. This build drafts from 20,000/s instead of 600,000, and its heaps held drafts. |
| `record`, `record.py` and `load`, with 12 kinds of fault | In the first run, 19 FIX cancels stayed `unknown`, because the test's initiator never repeated them. With that [repaired](#changed-checks), 12 were resolved, everything passed, and all 17 planted anomalies were reported. |
| `record_days.py`, with 7 faults | No violation in 329 fills; all 25 anomalies reported. The audit and `day verify` passed. Its background load timed out while it filled the books. |
| The testers' binary recorder, with 33 overlapping faults, an archiving and clock jumps | No violation in 203,743 attempts under the [current rules](#changed-checks); all 17 planted faults reported |
| The testers' 80 scripts | 76 passed. Eight of them had first failed on a time limit, one of those twice, while all clusters shared three CPUs or the machine was overloaded. The [changed copies](../decisions/testing/changed-reproductions.md) of the other four passed. Their controls were not run. |
| Clusters, backups and archives of `6b81d4e`, `0979fb3c` and `0889f176` | Each release wrote 12,000 requests over three days, and was killed. Results of retries, fills, nets and statements were equal, and the archived day's 3,000 retries were `unknown`. The restores, audits and `day verify` passed. |
| The stored cluster, archive and backup of 0.4.0 | Written with auctions, a schedule, credit limits, busts and instrument changes; their tests pass |
| A burst at 3M/s for 45 s, with a gateway, the ledger's leader and a matching node killed | The load's verification, `check` and the audit of 134M fills passed. With 363 s of steal it was behind before the first fault: 2.56M/s, 1.6M refused, a p99 of 37 s. |
| `scripts/check-mutants` | 92 of 93 were caught. `continue-after-failed-sync` survived, because recovery now evicts cached pages; a new test catches it. |
| New simulation seeds | About 900 at `482ce673` found an [unsynced segment length](../bugs/storage/unsynced-segment-length.md). With its fix, 3,000 found a refused repeat of `day archive` after a tick change, and a gap in the auction checker. Another 6,000 at `959f98ea` found that repeat again, a [boot that superseded the only process](../bugs/consensus/unreserved-boot.md), and a [livelock of credit reservations](../bugs/matching/credit-reservation-livelock.md). The other checks of this table precede those three fixes. |
| `fault-test --seed 360004 --faults 40`, at `959f98ea` | Passed, with 2.3M audited fills |
| A newcomer (a model) with the manual alone | The demo, and a firm's, an operator's and a contributor's first task succeeded. The README's example timed out once at a load average above 200. |
| `up --matching-nodes 192` on 16 CPUs | **Not passed.** The 199 processes (46 GiB) used every CPU while idle, and settlement trailed by 12 to 19 epochs. `up` and the load timed out, and the audit could not read the shards. `record` and `check` passed, with 251 checks of durability. Release 0.1.0 [passed](scaling.md) on 24 cores. |

The nodes of the scripts, the upgrades, the second run of `record.py` and the 192 processes used only the first compiler tier.

**Wrong guess:** that clusters would share 14 CPUs evenly. Each keeps its threads, other than its loops, on the same last three. Give each its own small set of CPUs.

## What checks each promise

"Simulation" names a checker of every seed. The others judge records of real processes, and each is shown to catch planted faults.

| Promises | Real processes | Simulation |
|---|---|---|
| P1 to P5, F3, send order, causal epochs, times, cancellations, controls, credentials | `check`; most also the binary recorder | Yes |
| Order types and self-trade prevention | `check`, the binary recorder | Yes |
| Day close, archives, repeated IDs across days | `fault-test` (no archive), the binary recorder | Yes |
| FIX, HTTP, the command line, statements, market data | `check.py` | Statements and market data |
| Opening and closing auctions, closing prices | `check` (opening), `check_days.py` | Yes |
| Busts | `check`, `check_days.py` | Yes |
| Schedule: each step once, and none early | `check_days.py` | No |
| Credit: the bound, and the exact usage | `check_days.py`, without cancels | Yes |
| Feed: order, rows, hash, end of day, resuming | `check_days.py` | Yes |
| Tick changes, delistings and splits | `check_days.py` | Yes |

**Only the simulation checks** volatility auctions and their extension, market, `at_open` and `at_close` orders in a closing auction, indications, that a disconnect cancels, a credit
rejection exactly at the limit, lost unsynced writes, and full or stalled disks. It has no data races.

**No checker covers these; only scripted tests do:**

- F1 and F2, every bound on time except resumption within 30 s, and the isolation of floods and of firms' data
- How late a step of the schedule may be; holidays, special days and daylight saving; a schedule beside wrong clocks or a recovery
- Auctions, busts, credit limits and delistings over FIX, and FIX across a day's close or a reset of sequence numbers
- The feed's `tsv` form, and its refusals after a recovery or an archiving
- The order rate, a failed split, `trust`, `recover` and `replace`

## Changed checks

The review covers every test, checker and mutant that changed from `7d535ce1` to `3bf75d54`, and the tests that `959f98ea` removed. Those not named here gained cases or moved their set-up.

| Check | Verdict |
|---|---|
| `CreditFaultTest`, `ClusterFixture` | Stricter: every cancel must succeed and the exposure must be 0. The subscriber still needs every fill of the load's instruments. No firm is added under its faults any more. |
| `MixedBuildsTest` | As strict: the diverging replica is now always a follower, which the old test needed by chance. No test has a leader whose results diverge. |
| `CreditOperator` | Three limits in ten are 200 times larger, so they bind less often. It ignores a count with stale shards, and waits for a complete one. A new probe requires the exact remaining credit. |
| `CreditPropertiesTest`, `credit.pml` | As strict. The exact total is now that of a count which names the firm, as the product's reads are. |
| `InstrumentChangeTest` | As strict; its checks now run in every seed. A change behind a delisting must be withdrawn. |
| `PrefixCodecTest` | **Looser,** as the code is: an unprintable byte in a stored text ID is no longer refused. Only the checksum guards it. |
| `SocketOffloaderTest` | A case went with the rule that `959f98ea` removed. |
| `NetsFeedTest` | `--follow --day 1` is now valid and checked; a day that has not begun is refused. |
| `SuccessorTest`, and the lists' `--timeout 120` in four tests | The same assertions, with a longer wait |
| Mutants `credit-granted-over-limit`, `draft-takes-undecided-use`, `continue-after-failed-sync` | The same bugs, each with a more direct test. Their earlier tests do not catch them. Other mutants follow their code. |

Two checks were changed during this one by its author, without a second review:

| Check | Change |
|---|---|
| The binary recorder's checker | It follows three rules that came after `0979fb3c`: a reduction passes a halt, `trading_day_required` also answers a request with its session's day, and a query shows a mass cancel without an order ID. The original reported 2, 4,077 and 1 such cases. |
| `fix_initiator.py` | It sends a request again after `unknown`, as the manual requires. `check.py` is unchanged, and still requires a final result. |
