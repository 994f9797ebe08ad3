# Metrics and the dashboard

## Problem

The only view of a running cluster was `rivanne status`, with no rates and no latency. Monitoring had
to add no lock, allocation or cache miss for each request, and the code of a node must stay
deterministic for the simulator.

## Counters

| Option | Why not |
|---|---|
| The Prometheus client's counters and histograms on the loops | Atomic updates and wall clocks in simulated code |
| Plain fields that the scraping thread reads | Needs memory ordering, and a second path into each loop's state |
| **Plain fields that the status request collects** | Chosen |

A status request already visits each loop in turn, so it adds up their `Activity` objects as it goes.
A gateway reads the clock twice and updates three counters for each batch. Only refusals are counted
one by one. A matching node counts nothing new, because fill counts and epochs are replicated state.
This cost was not measured by itself.

The metrics server asks its own node port like any other peer. That needed no new interface, and makes
the health check cover the listener, the certificate and every loop.

## Wrong guesses

- **Settlement lag as the open epoch minus the settled epoch.** With three ledger nodes stopped, the
  browser test waited two minutes for that difference to exceed 100, and it never did. A shard stops
  at 100 past the settled epoch that it has heard of, and a ledger replica can be further. In
  Prometheus the difference is worse: scrapes 5 s apart differ by 50 epochs. Each shard now reports
  its own lag. The first version left that field out of the encoding, and only a screenshot with a
  flat line at 0 showed it.
- **Alerting on `max(leader) == 0`** misses a group whose replicas are all down, since its series
  vanish. The rule compares with the groups of the last hour.

## The dashboard

The server keeps no history: the page polls cumulative counters each second and derives rates, so an
unwatched dashboard costs nothing. Charts therefore start when the page opens, and Prometheus is the
place for anything older. Samples carry the time of the request, because a paused node delays the
response by 2 s but not the other nodes' counts.

`demo` and `dashboard` print an address that signs in. The operator's token can trade for every firm
and must not enter a browser's history, so credentials gained a read-only kind, which the gateway
enforces for every protocol. Cookies were rejected: they need server state and protection against
forged requests, and a bearer header needs neither.
