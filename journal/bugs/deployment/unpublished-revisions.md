# A topology command from an outdated directory removed a node

**Found.** By an independent test of the back office (a model). `rebalance` failed to publish, `add-node`
succeeded elsewhere, and the repeated `rebalance` removed the new node.

**Cause.** The command stored its revision locally first, and a fetch compared only revision numbers.

**Fix.** The local file changes last. A command first compares its revision with the content on the ledger
nodes, and refuses if they differ.

**Tests.** `TopologyPublicationTest`.

**Cost.** A topology command waits up to 10 s more for a silent ledger node.
