# Who runs the trading schedule

## Problem

The only pre-open was a halt, and an external scheduler had to run `day close`. A schedule must move 64 independent logs through the same phases, and then close
the day in the ledger's log. Any leader can change at any point, the whole cluster can be down across a boundary, and wall clocks can differ or jump.

## Options

The first three were rejected on paper, so they have no measurements.

| Option | Outcome |
|---|---|
| Each shard stores the schedule, and its leader follows its own clock | `schedule set` would change 64 logs without atomicity, and shards would open at different times by their clocks' skew. The day close still needs one place that knows that every closing auction has ended. |
| Replicas derive the phase from the time in each entry | Applying an entry would depend on the JDK's time zone rules, which can differ between replicas and between a run and its replay. |
| The ledger's leader sends the operator's commands to the shards' leaders | It needs a second client with leader discovery and retries inside a node, and the right to send operator commands. It fails where a shard's leader is cut off from the ledger, which cuts already survive through their relay. |
| The ledger logs each step, and every cut repeats the latest one | Chosen. There is no new connection and no retry logic, and the term fence of cuts covers steps too. A cut grows by about 10 bytes, and a shard's status by about 7. |

**The latest step, not a queue of steps.** A shard that has missed the opening auction should not hold one at noon. So each action works from any phase, and a shard
applies only a step with a higher number. The one order that matters is enforced in the ledger: close, wait for every closing auction, close the day, and only then open.

**Step numbers are at least the Unix time in milliseconds.** With a plain counter, a ledger that was restored or recovered would reuse numbers that shards have
already applied, and they would ignore its steps.

**Which day to close.** The first design asked whether a `day_close` time lay between the last step and now. An operator who makes today a holiday at 10:00
removes that time, and today's orders would have survived into the next session. The state now holds the session's date and its trading day, and the close
is due at that date's `day_close` whatever the holidays say. Holding the day also keeps the schedule from closing a second, empty day after an operator's own `day close`.

**Clocks.** A step cannot be undone: it uncrosses books and expires orders. So the leader uses the peer-bounded clock of [event times](event-times.md), and also requires
that a majority confirms it. Ledger nodes start to sample clocks only once a schedule exists, so other clusters have no further traffic.

## What remains

- After an outage across an auction's end, firms get [50 epochs](../../bugs/trading-day/uncross-without-time-for-firms.md) to reconnect and cancel.
  Expiring its orders instead would lose the closing price. Cancel-on-disconnect covers a firm that needs longer.
- A session lies within one local day, and all instruments share one schedule.

## Tests

`ScheduleStateTest` runs the rules minute by minute across both changes of daylight saving. `TradingScheduleTest` runs a day in the simulator under random faults, with every leader
losing power at each step, with a full stop across the close, and with the ledger leader's clock 3 hours ahead. `ScheduledDayTest` kills real processes at three boundaries.
