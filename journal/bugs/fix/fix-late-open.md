# New FIX requests taken for repeats after a pause or a clock step

An independent test of FIX (a model) sent a mass cancel and an order under the previous day's IDs, after `day close` had
returned. They got that day's results if the gateway had been paused during the close, or the initiator's clock had
stepped back since its Logon.

**Cause.** After a pause, a session could read a request before the gateway read the notice of the day, and the notice's
delay made the open later. A clock that stepped back looked like a delay of every later request.

**Fix.**

- A gateway answers the first notice of a day by asking for another, and takes the earlier open.
- After a stall of 250 ms, and before it counts a request as older than a recent open, a session waits for two queries to the
  request's shard, which follow both notices.
- If the gateway learns of the close only after it has forwarded a request that was created later, a result of the closed day becomes `unknown`.
- If only its apparent delay puts a request before the open, the session sends a TestRequest. A Heartbeat that seems to
  precede it proves a step, and gives the new offset.

**Options that lost.** Submitting such a request again with the new day would let later requests overtake it. Trusting each message's
own `SendingTime` would make a delayed repeat trade twice.

**Tests.** `FixLateOpenTest`, `InitiatorClockTest.shouldTellDelayFromClockStep`.

**Cost.** A new message from gateway to leader. Two round trips after a stall. Up to 3 s for such a request if the initiator
answers no TestRequest, after which it still counts as a repeat.
