# A lost ledger leader's cut arrived after a quick recovery

**Found by.** The design of the 3 s bound (a model); see [abandoned cuts](../../decisions/settlement/abandoned-cuts.md).

**Symptom.** In the simulator, with `recover` run as soon as the ledger's nodes had restarted, a shard accepted a
delayed cut that announced a day close which the ledger had lost. The new ledger leader then stopped with
`the ledger has lost committed state`. The same happened if the cut arrived between the plan and its execution.

**Cause.** A shard trusted any cut that was under 3 s old.

**Fix.** Each cut has its sender's term. Once every ledger replica has stored the recovery's term, `recover` commits
that term in every shard's log, and reads each shard's position again after that entry. It stops if a shard has got
ahead of the plan. Shard leaders ignore cuts of lower terms from the moment that they propose the entry. The age of a
cut is no longer measured.

The fence is not part of the plan: after a refusal the original disks may return, and their leader's term would
stay below it. Ordinary seals carry no term, because only a forced recovery can lose what a cut announced.

**Tests.** `AbandonedDayCloseTest.shouldCloseNoShardOnACutThatArrivesJustAfterAnImmediateRecovery` and
`shouldNotExecuteAPlanThatADelayedCutHasOutdated`; `StaleCutTest`.

**Cost.** A new entry type, format 2 of a shard's epoch snapshot, and one commit on each shard in a recovery of the
ledger. A cut that is delayed for over 3 s but arrives before the fence now takes effect, so `recover` refuses there.

That refusal cannot be avoided by an age limit: a cut that arrives within any limit, just after the plan has read its shard, has the same effect. `recover` must then stop, because the shard has acted on what the plan would lose.
