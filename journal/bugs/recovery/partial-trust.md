# A refused `trust` still took effect

**Found by** an independent test of the operator's tools (a model), as a lead.

**Symptom.** `trust` exited with 1 and said that the node had lost data, but the node's other groups voted from then on. If the loss came from an
old disk, they could lose acknowledged orders after a command that was refused.

**Cause.** A node applies the assertion to each group that is not damaged, and the command looked for damage only in the response.

**Fix.** The command waits until the node has read its disk, and sends the assertion only if no replica has lost data. A learner does not count,
since it starts empty.

**Test.** `RefusedTrustTest`.

**Cost.** The intact groups of a node with one corrupt replica wait until that replica is repaired, or their missing peer is started or replaced.
