# Bugs: epochs, the ledger and the audit

- [`audit` skipped the replicas of a moving shard](audit-during-a-move.md)
- [`audit` passed with a matching node down](audit-of-an-idle-shard.md)
- [A lost ledger leader's cut arrived after a quick recovery](cuts-fenced-by-term.md)
- [The ledger's leader counted a replica that applied no seals](ledger-connectivity-of-stale-replicas.md)
- [Three leads about the majority of seal reports](seal-quorum-leads.md)
- [A diverged replica's fills settled, or stopped the ledger](settlement-on-a-majority.md)
- [Settlement stopped while the ledger reached one replica of a shard](relayed-seal-reports.md)
- [Settlement counted the configured replicas, not the voters](settlement-quorum-of-voters.md)
- [A report that was lost before a day close stopped all credit counts](credit-counts-stop.md)
- [The fill buffers of past sweeps made empty books refuse orders](fill-buffers-kept-their-peak.md)
- [One shard's outage stopped the credit of all](credit-counts-need-every-shard.md)
