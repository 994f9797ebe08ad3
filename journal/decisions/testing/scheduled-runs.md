# Schedules in the simulator's random runs

**Problem.** Independent tests (models) found wrong phases on release 0.4.0 where a schedule met a restore, a recovery or an outage. `scripts/simulate` set no schedule, so no number of seeds could have found them.

| Option | Verdict |
|---|---|
| A schedule in the general run | Not built. That run has 6 s of faults, and its checkers explain each rejection by an operator's command. Two sessions take 140 s, and a restore in the middle voids the record of results. |
| **A second kind of run, for every tenth seed** | Chosen. It extends the seeded test of schedules across a recovery with long outages, volatility ranges and credit limits. It takes about 15 s of CPU time. |

It checks phases, day closes, counts, the audit and the clients' streams. It does not compare each result with the reports, as the general run does.

## What it finds

Each fix was undone in a copy of today's code. The failing seeds pass with the fix.

| Bug | What was undone | Failing seeds | Broken rule |
|---|---|---|---|
| [A delayed open traded the auction](../../bugs/trading-day/steps-against-phases.md) | `CLOSE` in place of `SUSPEND` | 9 of 40 | Nothing trades before the open |
| [A recovery closed the wrong day](../../bugs/trading-day/schedule-after-a-recovery.md) | The ledger adopts no step of a shard, and closes the day that is open | 6 of 40 | One day closes for each session that has ended |
| [A volatility auction ended at once](../../bugs/trading-day/uncross-without-time-for-firms.md) | The auctions' clock of cluster version 5 | 1 of 90 with outages | A volatility auction lasts its least duration: 2 epochs of 24 |
| [Credit counts stopped](../../bugs/settlement/credit-counts-stop.md) | A count is proposed once in a term | 2 of 90 with outages | The ledger of a healed venue counts the exposures |

The last two were undone together, and are rare, so the few seeds of a build do not guard them. Their unit tests do.

**Wrong guess.** The first ledger pause restarted two matching nodes without downtime, and 40 seeds missed the short auction. The nodes now stay down for a quarter of the pause, so that their shards trail the others,
and the rule also covers an uncross just after the hours of continuous trading. I did not separate the two changes.
