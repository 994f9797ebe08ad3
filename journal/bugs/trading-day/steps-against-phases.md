# Steps and commands ended the wrong auctions, or none

Independent tests of auctions and of reads (models) found these on release 0.4.0:

| Trigger | Result |
|---|---|
| The session was delayed during its opening auction | The book traded at once as a closing auction, and fixed the closing price |
| An operator's reopening auction ran at `open` | It never ended |
| `auction start --type closing` was repeated after `close` | The day closed over the auction, and its orders expired |
| An outage lasted from the opening auction into the closing auction | The `at_open` orders were cancelled without an uncross |
| An instrument was halted across `close`, and resumed | It accepted new orders, and traded them |

**Cause.** Each step had been written for the phase that normally precedes it. `CLOSE` meant both "the session has ended" and "no session runs", and turned any auction into a closing
auction. A market could not be closed while it held an auction's orders.

**Fix.** `PhaseChanger` follows the table in `docs/operators/schedule.md`, from cluster version 6 on. A new step, `SUSPEND`, closes a session that has not reached its close,
and leaves its auctions waiting. A market can be closed with an auction, which then takes cancels only. No step turns an auction into a closing auction in order to end it, so a volatility
auction at the close keeps its least duration and gives a last trade. A repeated start changes nothing. The day close waits for any closing auction that is not halted or suspended.

Keeping the auction's end on a repeat was not enough: `--all` also names instruments whose closing auction has just ended, and would have started a second one that holds up the
day close. A market therefore remembers until the next step that the session's close has ended its closing auction.

**Test.** `PhaseTableTest` runs 10 phases against 12 steps and commands: plainly, repeated, under a halt, and under six outages. A further table pins the results of cluster version 5.
The table of a halt found one more case: an end that was set during a halt passed at once if the halt was lifted within the same epoch.
`TradingScheduleTest` found a mistake of the fix itself: an opening auction that still ran at `closing_auction` kept its random delay, which could use up the whole closing auction.

**Cost.** A closing auction that the operator starts after `close` holds up the day close, and so the next session, until `auction end`. `status` names it.
