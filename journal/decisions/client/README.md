# Decisions: the Java client and its cursors

- [The client's retries and per-session state](client-sessions.md)
