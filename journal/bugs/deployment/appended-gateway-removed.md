# A topology command removed an appended gateway

**Found.** By an independent test of operator commands (a model). `rebalance` from an older bundle removed a
gateway that had been appended to `cluster.toml`, and the gateway exited.

**Cause.** Appending a gateway raises no revision, so the bundle never fetched it, and a merge took every node
that a revision lacks as removed.

**Fix.** A topology command first fetches appended gateways. A merge keeps a gateway beyond the revision's last table.

**Tests.** `TopologyPublicationTest` and `TopologyChangeTest`.

**Cost.** None.
