# The check of the new rules for repeats, rejections and grace periods

A model that had not written these rules tried them on real processes, with release 0.3.0 as the control where a column says so. The machine's
load average was 57 to 207, so the times are upper bounds. Each trial ran once for each build.

## Trials

| Trial | 0.3.0 | Before the fixes | After |
|---|---|---|---|
| A FIX order is held past the close, after a retry by the command line or with an earlier `TransactTime` | Executes once | **Executes twice** | `unknown`; a new order reuses the ID |
| A FIX mass cancel is lost, retried by the command line, and resent after the close | First result | **Cancels three orders of day 2** | `unknown` |
| Unlisted firms and symbols over HTTP, FIX and the command line, also racing with the addition and a killed node; repeated after the addition, a restart and an archiving | 103 of 201 execute | **2 of 315**, both FIX with an unlisted firm | 0 of 138 |
| FIX orders with periods of 8 s and 1 s in one session | Both end after 1.1 s | 8.1 s and 1.1 s | |
| A period of 1 ms; matching nodes paused for 2 to 12 s, then killed and restarted | Stays live | Stays live | |
| Cancellation after a close with 1 ms, after silence (3.4 s due), and after a close during a pause (2 s due) | 0.26, 3.58, 2.16 s | 0.24, 3.57, 2.95 s | |
| One Java client and instrument: 540,123 orders and 28,062 old retries, with three pauses and two kills of matching nodes | | No inversion, no differing result | |
| A Java request while all gateways are paused | | `timeout` after 10.0 s | |
| A Java request while the listener takes 5 ms for each report of a long backlog | | **`timeout` after 35.2 s, not 16 s** | Not fixed |
| `interfaces/record.py` for 70 s, with three kills and two pauses | | | No violation; 17 of 17 anomalies |

The control survived the pauses too, so that trial does not show that its trigger works. The cause of the late timeout is not known; the retry got the
order's result. A cursor without a cluster was refused, but for its history ID, so that trial did not reach the new rule.

An outside recorder ran for 100 s, before the fixes, with kills, partitions, clock jumps, closes, an archiving, controls and additions: 588,640 attempts. Its checker had two
outdated expectations, and passed without them. It did not allow `trading_day_required` for a session's day after an archiving, nor a query that finds a mass cancel.

## A delayed original

The gateway stamped a request with the day on which it arrived, which proves nothing about when it was sent.

| Option | Verdict |
|---|---|
| Compare `TransactTime` with the open, as 0.3.0 did | Needs right clocks |
| Search closed days for equal terms | An engine that enters the same order daily would always get `unknown` |
| Keep holding requests behind an expiry, and stamp them afterwards | A retry can still reach a shard that has not closed |
| A day counts for a connection that was accepted on it, or behind the Heartbeat for a TestRequest of it | Chosen. Expiries wait for that TestRequest. |

The first version still stamped a resent order with the open day, because it never executes. But it was then rejected as stale although its retry had executed.
The price of the uniform rule is `unknown` for a reused ID in a stored request, or before the Heartbeat.

**Not fixed.** A repeat with a new `TransactTime` and only `PossDupFlag`, in a requested resend, has the bytes of a new order under a reused ID. `unknown` for both
is exact, but hits conforming engines in a gap, and the same repeat without the flag would still execute.

## A transact time in the future

The binary protocol had no check, so nanoseconds for microseconds would have blocked a firm's reused IDs for good. The FIX check depended on `SendingTime`, so
its rejection was not final. Both follow from reading. A shard now keeps values over a day ahead in a range of their own, and the check is deleted. Two
different wrong dates still cover the time between them, and so does a value from a time at which the shard's clocks were ahead too.

## Review of the changed checks

The diff of `0889f176` to `94e93284`, for FIX, grace periods, controls, wall clocks, the heap limit, the simulator's traders, matching, nodes, gateways, the client, planted bugs and the guarantees.
The changes to `SearchIsolationTest`, the fault injector and most fixtures were not read.

| Change | Verdict |
|---|---|
| `shouldNotExecuteFlaggedRepeatThatIsLostInGap` | It passes because its input changed. The old input still executes, and now has a test and a row of defined behaviour. |
| `shouldNotExecuteRepeatBehindDelayedLogon` | It had lost its check of the answer. It now forbids a refusal and a rejection. |
| `72a6d829`, `busy` in the seeded FIX test | Looser, but only for an order that was not accepted, with `gateway_queue_full`, beside over 20 resends. Accepted; seed 264 was not run. |
| `a3dc16b2` | Set-up only; the assertions are the same |
| `shouldFinishTheFinalSaveAfterTheGracePeriodHasStarted` | The old partition lasted longer than the gateway's links wait, and a final save has 1 s. A lost save acts like a gateway failure, and loses no report, which a new test shows. The failing seeds were not rerun. |
| `150e4086` | The model was changed to the product's choice between two rejections that both apply |
| A dominant firm is refused at two thirds | An earlier refusal, not a looser check |
| The others | As strict, or they follow a replaced rule or the table of defined behaviour. No planted bug was removed. |
