# The first `up` left proxied nodes unformatted for good

**Found by** an independent test of the operator's tools (a model).

**Symptom.** After `up ledger-1` and `up matching-1` on machines behind address translation, no shard got a leader, and `format`
refused.

**Cause.** A node that listens on loopback is local only if it is named, but the first `up` deleted the only `unformatted` marker.

**Fix.** That `up` leaves a marker for each unnamed node that may be local, and a later `up` or `format` uses it once. An `up`
that selects no node keeps the main marker. Formatting all such nodes at once lost: every machine would keep formatted replicas of
other machines' nodes. For the same reason a marker is valid only for the node's address, incarnation and revision, and `up`
discards it if peers report that the node's groups have run.

**Test.** `DeferredFormatTest`.

**Cost.** That later `up` waits up to 3 s for the peers.
