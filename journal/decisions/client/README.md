# Decisions: the Java client and its cursors

- [The client's retries and per-session state](client-sessions.md)
- [Requests expire by elapsed time](elapsed-timeouts.md)
