# FIX requests that vanished or got `unknown` early in a day

An independent test of FIX (a model) found three regressions of [the creation interval](fix-creation-interval.md), each under an earlier
day's ID in a day's first 2 minutes. After a resetting Logon, a mass cancel before a Logout was neither executed nor answered, and a burst of over
1,024 requests got `unknown`. After an ordinary resend, requests got `unknown`.

**Causes.** The interval was 120 s wide until a round trip, for which those requests could not wait. A request beyond a gap is processed after
resends with a later `SendingTime`, which looked like a clock step. The new tests showed two more losses at a disconnect: nothing released a request that waited
for the day's announcement, and closing the internal connection abandoned the requests that a busy shard held up.

**Fix.**

- A request that cannot wait uses the Logon's answer and the next message as a round trip.
- From day 2 on, a resetting Logon and each open start a TestRequest.
- Only messages in `MsgSeqNum` order and without `PossDupFlag` show a step back.
- A Logout waits for earlier results. A closed session releases its waiting requests within 0.5 s, and keeps its internal connection for their results.

**Options that lost.** Always trusting the Logon's round trip could double a trade of an engine that sends before the answer.

**Tests.** `FixNewDayLogonTest`, and `FixRandomizedCloseTest`, which runs an engine with resets, resends, bursts and disconnects across a close.
It showed that a first version of the fix lost a request that was older than a Logon whose answer the engine had not awaited.

**Cost.** The answer to a Logout, and with it cancel-on-disconnect, waits up to 1 s while requests are pending. An engine that sends before the Logon's
answer and then leaves or bursts can still double an order that it created within the Logon's transit time before the open;
[a later fix](fix-order-behind-delayed-logon.md) covers a part of that.
A request whose interval still contains the open at a disconnect is not executed, and a reset discards its resend.
