# A refused replacement started a second process

**Found.** By an independent test of backup and recovery (a model). `replace` from a directory that had missed
an earlier one was refused by every node, but started its process. Peers admitted both, and an accepted order
was lost. An independent test of operator commands (a model) found that `add-node` from such a directory left a
shard that one crash stopped.

**Cause.** The incarnation came from the local file alone, two replacements could have the same one, and no
directory ever fetched a replacement.

**Fix.** Nodes and operator directories fetch replacements with the topology. `replace` asks every node first,
and writes and starts nothing if one reports a conflict. Each replacement has a random ID that peers compare, so
that even commands which reach disjoint nodes leave each peer with one admitted process.

**Tests.** `RecoveryProcedureTest` has the outdated directory and the two equal incarnations.

**Cost.** A new optional key in `cluster.toml`, and a longer preamble. `replace` waits up to 5 s more for a
silent node.

**Rejected.** A majority of the ledger as the arbiter: `replace` must work when that majority is lost. A hash of
the address as the ID: behind proxies, each machine has other addresses.

**Wrong guess.** At first every command fetched every replacement. `up` on the replaced machine then started its
process as the successor, which an existing test showed. Only `replace`, topology commands and nodes now fetch a
replacement whose address is local.
