# A node's start overlapped a topology change

- **Found by** an independent test (a model), as a suspicion. It repeated on real processes: a starting node was paused while `add-node` ran.
- **Symptom.** The node exited with code 2 and told the operator to undo an edit of `cluster.toml` that nobody had made.
- **Cause.** `LayoutGuard` compared a configuration that was read before the directory's lock with the layout that another starting process had recorded since. `up` and `format` did the same, and an added instrument could have the same effect.
- **Fix.** The guard reads the configuration under the lock. The node then follows the new revision like any running node.
- **Test.** `LayoutGuardTest`.
- **Cost.** A start parses the configuration once more.
