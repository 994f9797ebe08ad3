# The dashboard showed partial sums as totals

Found by an independent test of the dashboard (a model). In a restart, the header went from 108,485 fills to 0, 3 and
10,600. Rates were too low in a leader change.

**Cause.** Sums left out, or counted as zero, the shards and gateways without a current value.

**Fix.** Such a figure is a dash.

**Test.** "shows a dash for a count or a rate that is unknown" in `dashboard.test.js`, and `rates.test.js`.

**Cost.** No fill rate is shown while any shard lacks a leader.
