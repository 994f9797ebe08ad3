# Status and the dashboard during outages

An independent check found three wrong answers. Each came from showing a number that nobody had measured.

## Lag without a leader

The lag was the highest open epoch minus the settled epoch. Only a leader advances an open epoch, so
with none the lag froze at 1, below the threshold of 10 for naming blocking shards. With no ledger
replica, the CLI subtracted 0 and showed the cluster's whole age. The HTTP API had a second formula.

An estimate from the time since the last settlement would keep the field a number, but needs a new field
on the wire and is not the value by which any shard refuses orders. Chosen: one formula, the leaders'
own lag, which is null without a leader. `settlement_stalled` gives alerts one field. Every shard without
a leader is blocking, even one that has sealed the next epoch, because no leader sends that seal.

## Fills that never happened

The page already ignored the count of a shard without a leader. Polling `/v1/status` every 50 ms through
a restart of all matching nodes, after 591,000 fills on 4 shards, showed why that failed: Raft elects a
leader before it has replayed its log. One shard had a leader and 0 fills, and 91,086 fills 1.2 s later.

The first attempt used the replica's `current` flag. It is wrong too: it compares the applied index with
the commit index, which a new leader does not know yet. Clearing that flag for a new leader would make its
node unready at every election. Instead, a replica reports itself as leading once it has applied its
term's first entry, which is when it accepts requests. In the same experiment, no shard then had a leader
and a partial count.

## Latest fills

The page read forward from 10, 100, 600 and 36,000 epochs ago, and kept the last window that fitted one
page. After a burst, the first window was empty and the next overflowed, so it showed "None found".

Paging through the window costs as much as the firm has fills. A backward scan on the shards needs a new
request type for one panel. Chosen: the page reads disjoint ranges backward, four times as far each time,
and bisects one that has over 100 fills in several pages. It pages through a single epoch. After 20 s it
names the epoch at which it stopped, and never claims that there are no fills.
For the busiest firm of a burst that had ended 6,000 epochs earlier, with 106,000 fills, it took 13 requests
and 0.3 s.
