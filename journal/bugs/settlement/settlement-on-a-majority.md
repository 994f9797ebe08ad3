# A diverged replica's fills settled, or stopped the ledger

**Found by.** A simulation of a replica with other tick sizes (a model); see [cluster versions](../../decisions/deployment/cluster-versions.md).

**Symptom.** One extra fill on any replica of a shard stopped the ledger's leader with `shard 0 has two histories`.
If that replica reported first, its fills could settle before another disagreed.

**Cause.** The ledger's leader took the first report of an epoch as true, and treated any later difference as fatal.

**Fix.** Each connection keeps its replica's reports, and `SealQuorum` takes only the epochs that a majority of
nodes report equally. Deltas are fetched only from a replica with that report. The diverged replica halts by the
exchange of digests, as before. Three more ways in which one replica could stop the ledger are closed: a claim that
a later epoch has settled needs a majority, so does raising the cut, and a replica checks its rows against its own
digest before it sends them.

**Tests.** `SettlementFaultTest.shouldSettleOnlyTheFillsOfTheMajorityIfOneReplicaDiverges` and
`shouldSettleNoEpochOnWhichNoMajorityAgrees`, which replaces the test that required the stop.
`NettingTest.shouldNotExportFillsThatDifferFromTheirDigest`. `settlement.pml` now waits for a majority.

**Cost.** An epoch waits for each shard's first follower, which applies every 100 ms. The earlier measurement of that
wait was 72 to 79 ms at the median; it was not repeated. Settlement stopped while the ledger's leader reached only one
replica of three, until [reports were relayed](relayed-seal-reports.md). It stops while one is down and another has halted or is repairing its files.

**Not changed.** A leader still answers before its followers have applied the entry, so a diverged leader can report
a fill to a client that then never settles.
