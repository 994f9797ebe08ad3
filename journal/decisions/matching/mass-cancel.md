# Mass cancel, cancel-on-disconnect and self-trade prevention

## Problem

Firms expect all three, and none may slow the orders that do not use them. The order record was a full
cache line, a request's attribute byte had no free bit, and the history could only record a
cancellation that a request had named.

Times below are thread CPU time on 8 cores shared with a load average of 55 to 90, so they are
pessimistic. For `ShardBenchmark`'s flows, a throwaway driver loaded several builds into one JVM and gave
each the same 100,000 requests in random order, 15 times to warm up and 20 times to measure.

## What unused features cost

Nanoseconds per request, with two instances of each of the commits `f355f60` and `74376a4`:

| Flow | Before | After | Change |
|---|---|---|---|
| `open` | 1232, 1204 | 1284, 1250 | +4.0% |
| `open` | 1444, 1432 | 1422, 1438 | -0.6% |
| `open` | 1300, 1350 | 1375, 1335 | +2.3% |
| `quoting` | 1079, 1003 | 1052, 979 | -2.4% |

Equal builds differ by up to 7%, so this shows only that the cost is small. No byte was added. The
options took the unused half of the instrument ID on the wire. In the log and the history they take a
prefix byte, marked by the unassigned fourth time in force.

## Mass cancel is an ordinary request

A message of its own, fanned out by the gateway, would have needed its own send order, resend, duplicate
detection and back-pressure. As a fourth action it has all of them already. The client sends one to each
shard, under an instrument ID that stands for the whole shard. Its ID is recorded after its
cancellations, or else a suspended mass cancel would find itself as a duplicate.

One bug came from reusing the result's order ID for the count: a query for the mass cancel's ID looked
that number up as an order. `ControlsTest` now cancels exactly as many orders as a real order ID.

### Finding a firm's orders

| Option | Outcome |
|---|---|
| A linked list for each firm | Not built: no room in the record, and two more cache misses for every order of every firm |
| Scan the store each time | Not built: one firm could keep a shard scanning |
| An index by firm, built at the first mass cancel | Built in `74376a4`. A mass cancel for an empty instrument still walked all of the firm's orders, as often as it liked. |
| The same by firm, instrument and side | Chosen. A mass cancel consumes the entries that it reads, apart from hash collisions. |

The index is append-only and is dropped when full, so it also stops costing once mass cancels stop. It is
not replicated, and handles differ between replicas, so a heap orders the cancellations by order ID.

I expected its upkeep to cost 20 ns an order. With one shard-wide mass cancel in every 1,000 requests, it
and the mass cancels together cost 185 to 390 ns a request, or 14 to 28%. Four times the spare entries
with 8 for each bucket gave 1686, 1809, 1683 against 1781, 1806, 1708 ns, and was dropped. I did not
profile which part dominates. Linking entries in groups, whose misses would overlap, is untried.

### Bounded steps

Spreading a mass cancel over several log entries would let other requests see it half done, and would put
its progress in snapshots. Suspending one entry needs neither: the shard waits, and its loop does not.
The kill switch, session expiry and the day's close use the same class. `MassCancelBenchmark` gives steps
of about 1 ms at 30,000 resting orders and 3 to 10 ms at a million. Its first version timed steps by the
wall clock, which on this machine showed up to 524 ms; CPU time leaves out both preemption and collector
pauses.

The shard itself still waits for the last step (open; `ControlsTest` has an expected failure). No fix was tried. The cancellations take consecutive report
sequences, which order IDs derive from, so deciding a later request between two steps changes results. A fix needs a new entry type that cancels a bounded
number of orders, the unfinished cancel in the snapshot, and matching that skips the orders which it has not reached yet.

## Cancel-on-disconnect is decided by shard leaders

| Option | Why not |
|---|---|
| The gateway sends a mass cancel | Nothing happens when the gateway dies, and it cannot see that the client has moved to another |
| Clients renew a lease in each shard's log | 40,000 sessions times 64 shards is 2.6M entries for each renewal |
| The ledger tracks sessions | A central step, and a shard that gateways cannot reach would keep the orders |

Instead an order carries its session and grace period into the log, gateways tell every matching loop
which sessions they have, and a leader proposes the expiry of one that nobody reports. An idle session
costs no message, and a new leader needs only the replicated table. The price is 11 log bytes an order,
and 6, 7 and 9% of the state machine's time when every order uses it. A new leader restarts grace
periods, so leader changes can only delay a cancellation.

On real processes with a grace period of 2 s, orders were cancelled 2.2 s after the client closed, 2.2 s
after a SIGKILL of its only gateway, and 5.0 s after a SIGSTOP. Four clients that could fail over kept
theirs. The session's name is separate from the stream ID so that a standby process can take over.

## Self-trade prevention reads ahead

A check in the matching loop would cost every fill, and a cancellation between two fills would break the
history's rule that fills follow their request. So a guard first walks the orders that the incoming one
would reach, cancels what the mode requires, and passes a smaller quantity to the unchanged loop. With a
mode on every order this costs 2, 3 and 7%.

A killed fill-or-kill order consumes nothing, so its walk could be repeated for free. It is limited to
1,024 orders. The mode that decrements both orders is not built.
