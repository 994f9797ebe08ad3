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

## `format NODE` skipped the check of the peers

**Found by** an independent test of the operator's tools (a model), by reading.

**Symptom.** With a marker for a node that had since run, `format NODE` created its groups anew. The blank disk then counted as old
instead of damaged. With the other current replica down, `trust` accepted it, and a lagging replica led the shard without the
acknowledged orders, until it stopped with "shard 0 has lost committed state". The marker of this run was written by a script.

**Cause.** Only `up` asked the peers whether the node's groups had run.

**Fix.** The check is in the step that both commands share. `format` then refuses, and the node copies its data.

**Test.** `ObsoleteFormatTest` failed without the fix.

**Limits.** The check needs a running peer in each of the node's groups. A new cluster's `unformatted` marker has no such check, because
a node's bundle lacks the operator's key: the node [detects a second format](../storage/second-format.md) itself.
