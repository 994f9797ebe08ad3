# FIX repeats that traded twice after a clock step that nothing showed

**Found by** the authors of two earlier fixes (models), as their limits: [a step between connections](fix-step-between-connections.md) and
[a fault of the venue's clocks](day-open-after-a-clock-fault.md).

**Symptom.** An unflagged repeat of the closed day's order executed again if the engine's clock had stepped back before its first Logon or
together with the gateway's, or if the nodes' clocks had stepped forward while they were down.

**Cause.** In each case the repeat's `TransactTime` seems to follow the open, and no measurement contradicts that.

**Fix.** The gateway no longer trusts an old timestamp. If `TransactTime` is over 1 s before `SendingTime`, the creation interval of an order or
replace starts 120 s earlier. If it then contains the open, an ID of an earlier day gets `unknown`.

**Options that lost.** Without the bound of 120 s, orders that an engine queued before its morning Logon would never execute under reused IDs.
A limit of 10 ms instead of 1 s would refuse ordinary bursts. A shard that stored each `TransactTime` could recognize the repeat without
any clock, but that needs a new request and history format.

**Tests.** `FixDayOpenTest.shouldNotExecuteRepeatOnNewSessionAfterClockStepsBack` and `shouldNotExecuteRepeatAfterBothClocksStepBack`, and
`FixVenueClockTest.shouldNotExecuteRepeatIfSlowClocksAreCorrectedWhileAllNodesAreDown`.

**Cost.** In a day's first 2 minutes, a new order that is over 1 s old gets `unknown` under a reused ID. Two tests required its execution, although it
has the same bytes as the repeat. They now require `unknown`, and check the open's time with a mass cancel.

**Still open.** Three tests are expected to fail: a hidden step that equals the repeat's age to within 1 s, one of over 120 s, and a repeated
mass cancel, which keeps the narrow interval because its loss is worse than its repeat.
