# Decisions: day close, archives and clocks

- [The time of an event](event-times.md)
- [Client order IDs across trading days](ids-across-days.md)
- [Tick changes, delistings and splits](overnight-changes.md)
- [Closing and archiving a trading day](trading-day.md)
- [Repeats across a close, by the firm's own transact times](transact-time-bounds.md)
- [Who runs the trading schedule](trading-schedule.md)
