# Decisions: epochs, the ledger and the audit

- [Cuts that outlive their ledger](abandoned-cuts.md)
- [Audit](audit.md)
- [Trade busts](busts.md)
- [The CPU time of a fill in settlement](cost-of-a-fill.md)
- [How deltas reach the ledger, and how the window reopens](delta-collection.md)
- [The feed of complete epochs](epoch-feed.md)
- [The ledger's layout, and statements](ledger-layout.md)
- [The ledger leader's pipeline](leader-pipeline.md)
- [Where scaling stops](ledger-scaling.md)
- [Where and how fills are netted](netting.md)
- [Packed rows, and the time from a cut to the gateways](packed-rows.md)
