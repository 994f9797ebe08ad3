# An operator's bundle from before a restored machine's first start never connected

Found by an independent test of restores (a model). `restore` and `bundle` ran on a machine without the first ledger
node. Every node refused that bundle, and its `status` described a healthy cluster as down.

**Cause.** The bundle had the directory's provisional restore ID, and only nodes asked for the real one.

**Fix.** The operator's bundle has a restore record without nodes. A directory with such a record asks the first ledger
node for the restore ID when a command connects, and stores it. A directory with nodes does not: storing the ID there
would skip the admission of its nodes.

**Test.** `RestoreIdentityTest.shouldConnectAnOperatorBundleThatWasWrittenBeforeTheFirstStart`.

**Cost.** The first command of such a bundle needs the first ledger node, and waits up to 5 s for it.
