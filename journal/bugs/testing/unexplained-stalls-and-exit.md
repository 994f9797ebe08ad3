# Two stalls and one exit remain unexplained

**Found by** load tests (a model), once each: a stall of [8 s](../../runs/faults-on-machines.md) and one of [22 s](../../decisions/testing/soak.md) on saturated separate machines,
and a restarted node that exited with code 1 during a `demo`.

**Last attempt.** Real processes on 4 CPUs of one busy machine, over loopback:

| Run | Result |
|---|---|
| `load normal` at 5,000 requests/s on 16 shards for 188 s, with a `drain`, a `rebalance`, and 11 kills and restarts of matching and ledger nodes | Every restart succeeded. No attempt was refused or unknown, the slowest answer took 1.6 s, and the lag was at most 19 epochs. The audit passed. |
| `demo`, three times | Each passed. |

That is a far lower rate than the 1M requests/s of the 8 s stall, and loopback loses no packet. So it does not show that the stalls are gone.

**Why no test is expected to fail.** Such a test must fail every time, and for that bug. No trigger is known for any of the three. The stalls' suspected cause,
a stalled connection, was never recorded, and I found no log of the exit. A test that stalled a link on purpose would show only its own fault.
[Refusals during moves](../gateway/refusals-during-moves.md) appeared only on starved CPUs, and not in every such run, so a test of them would assert a speed.
