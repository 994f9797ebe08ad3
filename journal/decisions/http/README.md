# Decisions: the HTTP API, metrics and the dashboard

- [The HTTP API](http-api.md)
- [Metrics and the dashboard](monitoring.md)
