# A subscriber seemed to miss a fill in `CreditFaultTest`

One CI run timed out with 21,550 of 21,551 fills at the subscriber. A lost fill would be the worst kind of bug, so it came first.

The test added a firm for each case. The fixture's subscriber had asked for firms 1 to 40,000, and it counts a fill by its buyer's report. The new firm bid 0.01 on 64 instruments of the load,
and a probe showed that the load's market orders reach that price: 5 times in the first 27,224 fills of one run, and 12 times in 59,934. Those fills went to the fixture's own bids at 0.01.
Also, the load of a later case traded for the firms that earlier cases had added. Either way a fill has a buyer whom the subscriber does not follow. The failed run's data was gone, so which
of the two happened there is unknown.

**Wrong guess:** that a new subscription after the addition would do. With a fill forced for the new firm, the load's own check then reported a gap, because its firms are fixed at its start too.

**The rule:** only the load's firms trade the load's instruments. The test now limits firms that the load leaves to it, and trades reserved instruments, one on each shard. So its orders fill only
when it wants that. It requires more than before: every cancel succeeds and the exposure returns to exactly 0, and a new case checks the exposure after a fill.
