# Bugs: commands and their input files

- [An added instrument was skipped as a spreadsheet's total](added-symbol-read-as-a-total.md)
- [`nets` and `statement` failed on an instrument that was added while they waited](addition-during-a-read.md)
- [One ambiguous number vouched for the next](ambiguous-numbers.md)
- [`fills --follow` exited if it began during an outage](following-fills-from-an-outage.md)
- [The rest of a damaged gzip file was dropped](gzip-members.md)
- [An instrument file that contradicts the cluster](instrument-file-mismatch.md)
- [Commands missed a new leader behind four silent nodes](leader-behind-silent-nodes.md)
- [`replay` omitted rows after a revocation](replay-after-revocation.md)
- [`replay` withheld a row because a later one needed its trading day](replay-before-an-undecidable-row.md)
- [`replay` applied rows behind one that needed its trading day](replay-behind-undecidable-rows.md)
- [`replay` applied a row that it had reported as not executed](replay-delayed-row.md)
- [`replay` denied a symbol that was added while it ran](replay-denies-added-symbol.md)
- [`replay` ran cancels ahead of undecided rows, and never finished under a rate limit](replay-order.md)
- [`status` offered `trust` during an ordinary restart](status-during-a-restart.md)
- [`status` missed gateways that were cut off from the ledger](status-gateway-without-ledger.md)
- [`status` missed a matching node that was cut off from the ledger](status-matching-node-without-ledger.md)
- [`status` did not name a shard whose time stood still](status-of-a-frozen-time.md)
- [`status` in an outdated directory reported a healthy shard as lost](status-with-an-outdated-directory.md)
- [The cut last row of a CSV file was executed](truncated-rows.md)
- [Pages of the manual contradicted each other](contradictions-in-the-manual.md)
- [`statement` copied the configuration for each row](configuration-for-each-row.md)
