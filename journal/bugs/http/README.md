# Bugs: the HTTP API, metrics and the dashboard

- [The dashboard did not mention archived days](dashboard-archived-orders.md)
- ["Latest fills" omitted newer fills](dashboard-latest-fills.md)
- [The dashboard hid live orders](dashboard-live-orders.md)
- [Nine misleading views of the dashboard](dashboard-misleading-views.md)
- [The dashboard showed partial sums as totals](dashboard-partial-sums.md)
- [Closed connections and instrument lists escaped a credential's share](requests-outside-the-share.md)
- [One credential could exhaust the HTTP port](http-shares.md)
- [`/metrics` hung on a stalled file system](metrics-on-a-stalled-file-system.md)
- [`GET /v1/instruments` showed outdated halts](outdated-halts-over-http.md)
- [One paused node delayed all HTTP reads](reads-behind-a-silent-node.md)
- [A connection stayed open after a refused request](refused-connection-stayed-open.md)
