# `restore` wrote every private key to every machine

- **Found by** a reading of the manual, which told the operator to delete the keys by hand.
- **Symptom.** After a restore, each host had `ca.key`, the operator's key and tokens, and all nodes' keys. One stolen gateway then held the whole cluster.
- **Cause.** `restore` copied the backup's `credentials/` whole.
- **Fix.** Unless every node of the cluster is on this machine, it copies only the files of the restored nodes' bundles. `BundleCredentials` lists them for both commands. `restore BACKUP operator` creates the directory
  with all keys and no node, which takes the place of the one that `deploy` wrote.
- **Test.** `KeyDistributionTest.shouldRestoreOnlyTheKeysOfAHostsOwnNodes` starts the nodes from such a directory, and audits and backs them up from the operator's.
- **Cost.** `up` and other operator commands no longer run in a node host's restored directory, as they never did in a bundle.
- **Not changed.** The backup itself has all keys unencrypted, and each machine reads it during the restore. A passphrase would be a new interface.
- **Found later** by an independent test on separate machines (a model): a restored directory lacked the `node.env` that the systemd unit requires. `restore` of one node now writes it.
- **A bug of this fix,** found by another independent test (a model): only the first ledger node told a directory its restore ID, so without that node the operator's new directory was locked out. Any node of the
  restore now answers a request that admits no node. The same test ends with that case.
