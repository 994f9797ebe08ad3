# Simultaneous FIX Logons of one credential were refused, again and again

- **Found by** a fixer (a model), in the log of an independent test of a failover.
- **Symptom.** 100 sessions of one credential logged on at once, with 64 shards that answered in about 50 ms. 824 Logons got "the venue is unavailable; try again", and the median Logon took 84 s.
- **Cause.** A gateway loop forwards 32 checkpoint swaps of a credential at a time, and queues the others. A FIX session repeats an unanswered swap every 300 ms, and each repeat joined that queue and became a log entry.
  Once the wait exceeded 300 ms, repeats lengthened it up to the queue's timeout of 5 s. A Logon has 8 s. Release 0.4.0 collapses in the same way, but its Logon passes the queue twice.
  Since a session has three copies (823f51142), a Logon passes it three times, so fewer sessions start the collapse, and almost none got in during it.

**Fix.** In `CheckpointRouter`, a session's equal swaps wait as one, at the position of the first. An answer to any of them removes the waiting one. So the queue holds each operation once, and its wait depends only on the number of sessions.
A merged repeat costs 1 work unit instead of 20, or the repeats of 500 sessions for three copies would take all of a credential's work units.

| Other option | Why not |
|---|---|
| Drop every repeat of a forwarded swap | A swap that a leader has lost would be repeated only after the window's timeout of 1 s |
| A backoff in the FIX session | Delays a Logon after a failover, and protects against no other client |
| A larger window | Moves the collapse to more sessions |

**Measurements.** In the simulator, with one gateway loop and a fixed one-way delay on every connection: the Logons accepted at the first attempt, and the time until the last answer. 8.1 s is the refusal.

| Sessions | Delay | 0.4.0 | Before the fix | After it |
|---|---|---|---|---|
| 100 | 12 ms | 100, 0.5 s | 100, 0.6 s | 100, 0.6 s |
| 100 | 40 ms | 100, 1.9 s | 100, 3.3 s | 100, 2.1 s |
| 100 | 80 ms | 100, 5.7 s | 0, 8.1 s | 100, 5.7 s |
| 300 | 12 ms | 300, 1.4 s | 300, 2.6 s | 300, 1.6 s |
| 300 | 40 ms | 224, 8.1 s | 0, 8.1 s | 300, 5.4 s |
| 1,000 | 2 ms | 1,000, 0.6 s | 1,000, 0.9 s | 1,000, 0.9 s |
| 1,000 | 12 ms | 640, 8.1 s | 160, 8.1 s | 1,000, 4.9 s |

On real processes, with the symptom's settings, on 5 CPUs of a machine that other work saturated, so the times are noisy:

| Build | Load average | Refusals | Median and slowest Logon |
|---|---|---|---|
| 0.4.0 | 202 | 56; 86 sessions got in within 45 s | |
| Before 823f51142 | 229 | 0 | 6.7 s, 9.5 s |
| Before the fix | 214 | 400; no session got in within 45 s | |
| After it | 246 | 0 | 5.5 s, 6.2 s |
| 0.4.0, three runs | 51 to 63 | 0 | 3.1 s, 4.5 s; 3.7 s, 4.8 s; 4.3 s, 8.2 s |
| After the fix, beside those runs | 51 to 62 | 0 | 5.9 s, 7.0 s; 5.3 s, 5.6 s; 4.4 s, 5.8 s |

In the first of the last three runs, 7 connections also closed without an answer and were repeated. A build before 823f51142 did that 5 times in one run. The cause is unknown.

**Wrong guess.** The first simulation accepted 2 Logons of 100 with and without the fix. Its gateways had the simulator's small limits, so the test now starts them with the default ones.

**Test.** `FixLogonStormTest`.

**Cost.** A few hashes of each swap's value, off the order path. A Logon still takes one more round trip than in 0.4.0. Logons for which three passes through the window take over 8 s are still refused.
