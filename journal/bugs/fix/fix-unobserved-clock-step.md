# FIX repeats that traded twice after a clock step that nothing showed

**Found by** the authors of two earlier fixes (models), as their limits: [a step between connections](fix-step-between-connections.md) and
[a fault of the venue's clocks](../trading-day/day-open-after-a-clock-fault.md).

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

## Why the rest has no fix

In each row, the gateway has the same stored state and receives the same bytes at the same times. Day 1 has used the ID. The first history must not execute, and the second must.

| A repeat | A new request |
|---|---|
| It was stamped 10 s ahead, the clock was corrected before the session's first Logon, and it is sent again 10.5 s later | It was created 0.5 s ago, by a clock that was always right |
| The nodes' clocks were 150 s slow at the close, and were corrected while all nodes were down. It was created just before the close. | The nodes were down for 150 s longer, and it was created 150 s after the open |
| The same with 30 s, for a mass cancel | A mass cancel that was created 30 s after the open |
| It is 12 s old, and the clock has stepped back by 5 s before the Logon | It was created 7 s ago, in the day's first 2 minutes |

The gateway executes the request in the first three rows, and answers `unknown` in the last, which narrows the promise that a request without a resend flag is new. A limit other than 1 s or 120 s only
moves cases from one failure to the other. Only a stored `TransactTime` of each request would separate them.

Trusting an old timestamp on a connection that has been logged on for 2 minutes would restore that promise for most engines. It was not built, because a repeat would then trade twice if the clock
stepped forward and back between two messages of that connection, while the original went over another.
