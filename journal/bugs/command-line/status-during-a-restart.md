# `status` offered `trust` during an ordinary restart

Found by an independent test of the dashboard (a model). While two replicas started, the remedy was to start them or to
run `trust`, which can lose orders. A gateway that waited for the ledger was "reading its disk".

**Cause.** A node that had not reported its replica yet counted as dead.

**Fix.** The remedy is to wait for a node that is starting. A node that has not opened its port looks dead, so `trust`
is offered only once the restarted node has run for 15 s. A gateway has its own text.

**Test.** `ClusterStatusTest.shouldSuggestNoRemedyForAReplicaThatIsStarting` and the two tests after it.

**Cost.** The advice comes up to 15 s later; the command itself does not wait. A node's status message has its uptime.
