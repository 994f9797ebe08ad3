# How deltas reach the ledger, and how the window reopens

## Push or fetch

The simple protocol has each shard leader push its delta after a seal. It was rejected on three
arguments, without being built:

- After a 10 s outage at peak, 100 epochs of 9.4 B/fill, about 280 MB, would arrive at once.
- A shard leader cut off from only the ledger would stall settlement for everyone.
- Two digests of one delta would meet only after a leader change, so the alarm would hardly ever see
  a diverged replica.

Chosen: all replicas report each seal in a few dozen bytes, and the ledger leader fetches the rows
from one of them, within a window counted in fills. This costs one more round trip per epoch. In
return all three replicas are compared ten times a second. Reports carry running totals, so a
replica that differs in an epoch that settled long ago is still caught.

## Liveness at the 100-epoch limit

Each of these cases has a test in `SettlementFaultTest`.

- If cuts followed the clock through a long outage, each shard would seal up to the limit again as
  soon as settlement advanced, and stay busy until the empty epochs had drained. So the cut number
  stops at the settled epoch plus 100.
- A shard that restarts while the ledger is down has no cut to count from, and would accept orders
  into one epoch forever. It counts from its own sealed epoch instead, fixed once per start, so that
  shards cannot push each other ahead.
- A shard leader that hears no cuts never learns the settled epoch. Its window would fill although
  its followers export every delta. Giving up leadership was the other option, but during a ledger
  outage all 64 shards would then hold elections for nothing. Its peers relay cuts instead.

## A wrong guess

A plain leadership transfer looked sufficient for a ledger leader that cannot reach a shard. In the
simulator, with two of five ledger nodes cut off from one shard, settlement still stalled more than
8 s later: the transfer picked the best follower, and nothing stopped two cut-off replicas from
picking each other. Handovers now go in ring order, which passes the same test. Making the old
leader ineligible for a while was the other option, but a dead shard would then make all five
ineligible and slow down a real failover.
