# A sweep on a busy loop stalled settlement

**Found by** an independent test of sweeps (a model). It was a regression of [yielding during fills](sweeps-did-not-yield.md), and was never released.

**Symptom.** Beside 800,000 offered requests a second, a market order with 2,000,000 fills took 14 and 18 s, against 1 and 2 s in 0.4.0. Its shard sealed no epoch meanwhile, so other shards refused orders with `settlement_lag`.

**Cause.** An entry that yielded ran one step of 0.2 ms in each iteration, however long the loop's other shards made it. Mass cancels, expiries, uncrosses and busts continued in the same way.

**Fix.** A shard that has yielded may do as much further work as the loop's other shards did while it waited: a step for each 2 KiB of their entries, up to 64 KiB (`ExtraStepBudget`).
Shards that have yielded share those steps, and one's unused steps serve its next entries. The end of a sweep now suspends its entry only if a read waits for it.

| Option | Verdict |
|---|---|
| Larger steps | An idle loop's iterations would grow too, and with every shard that takes one, as at an opening auction |
| Charge a step to the replica's ordinary share | By estimate, one of eight shards would still need about 8 s. A backlog's seal waits behind at most 200 ms of work, but a sweep's waits behind all of it. |
| Bound a step by time | Simulated time does not pass during a step, so no deterministic test would cover it |

**Tests.** `ExtraStepBudgetTest` counts the iterations of one sweep and of ten beside a busy shard. Without the fix they took 60 and 51, as many as on an idle loop.
`SuspendedOrderTest` checks that a waiting read still precedes the next sweep. In one run of the tester's scenario on a saturated machine, the sweep took 2.4 s and no order was refused.

**Cost.** While an entry yields, a busy loop's iterations take up to about twice as long. The 2 KiB are an estimate of a step's work, so the half is approximate.
Steps go to the shard that asks first, so a second sweep on the loop may get only one in each iteration until the first ends.
