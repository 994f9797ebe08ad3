# One full disk failed every topology command

**Found by** an independent test of the operator's tools (a model).

**Symptom.** `remove-node` and `add-node` exited with 1 and `No space left on device`, although the revision took effect. The full
node could not be removed.

**Cause.** A node reported an I/O error in the same form as a conflicting revision, and the command failed for both.

**Fix.** The response marks a storage failure. The command prints a warning and counts the node as unreachable, also for the
ledger majority. A conflict still fails it.

**Test.** `UnwritableTopologyTest`.

**Cost.** The node keeps its old revision until it can write; it polls each second.
