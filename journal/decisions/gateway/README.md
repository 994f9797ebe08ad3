# Decisions: binary sessions, grace periods and rate limits

- [Isolating slow and flooding clients](client-isolation.md)
- [Forwarding bytes, and the edge's own tail latency](gateway-forwarding.md)
- [Overload, silent gateways and the gateway's handlers](gateway-overload.md)
- [Gateway queues and leader tracking](gateway-queues.md)
- [Report streams without gap or repeat](gateway-streams.md)
- [A connection for each firm](many-connections.md)
- [Each order keeps its grace period, and a node's delay does not count](period-of-each-order.md)
- [Balancing sessions, and the edge under overload](session-balancing.md)
- [The overload limit behind a saturated leader](saturated-leaders.md)
- [Catching up after sessions move](shared-report-scans.md)
- [Passes that never move back](report-passes.md)
- [Refusing on arrival](refusals-on-arrival.md)
- [A gateway that pauses and resumes](silent-gateways.md)
- [Sessions leave a slow gateway](slow-gateways.md)
- [Standby connections](standby-connections.md)
