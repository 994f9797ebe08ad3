# An auction uncrossed before firms could send orders

Independent tests (models) found two cases on release 0.4.0. A closing auction traded while its shard refused every order as `disk_full`. And volatility auctions of 60 epochs ended after 0
when the ledger returned from a pause. It was also known that an auction could uncross right after an outage, before firms had reconnected.

**Cause.** A leader refuses orders without a log entry, so the state machine learned of low space only if some cancel was logged. The auctions' time advanced only with seal entries,
although requests seal epochs too, and then by all missed epochs at once.

**Fix.** Each seal says why firms cannot enter orders: a full disk, a full heap, or no gateway. More than 2 s between two seals counts as an outage. Each of these postpones every uncross
by 50 epochs. The time is brought up to date before an end is drawn, and advances by at most one epoch for each entry, because epochs that are sealed together have given firms no time.

A full heap is freed by the day close, which waits for the closing auction. One of the three has to yield:

| Option | Verdict |
|---|---|
| Wait without a limit | The venue never closes its day, or trades again, without an operator |
| Close the day over the auction | Its orders expire, and the day has no closing price |
| **Uncross a session's last auction 600 epochs after its end** | Chosen, for a full heap only. Firms can cancel throughout. A day close frees no disk, so a full disk waits without a limit. |

**Test.** The outages and the least duration in `PhaseTableTest`, and `TradingScheduleTest` for a full disk without any request.

**Cost.** An auction lasts longer by the epochs that its shard has missed. No auction uncrosses in the first 5 s after a start, or while no gateway runs.
