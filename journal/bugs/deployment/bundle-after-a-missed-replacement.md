# `bundle` wrote the address of a replaced machine

**Found by.** An independent test of the operator's tools (a model).

**Symptom.** From a directory that had missed a `replace`, `bundle` wrote the old address and exited with 0.

**Cause.** It never asked the cluster.

**Fix.** Without `--new-cluster`, it first fetches revisions and replacements from all nodes. If none answers, it warns and
uses the directory's files, since a stopped cluster needs bundles too.

**Test.** `TopologyPublicationTest.shouldBundleAReplacementThatTheDirectoryHasMissed`.

**Cost.** `bundle` waits for the timeouts of nodes that do not answer.
