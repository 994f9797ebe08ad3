# A step of a gateway's clock ended healthy FIX sessions

**Found by** an independent test of the clients (a model).

**Symptom.** After a step of +30 s, a gateway closed a session 2 s after its last Heartbeat, and cancel-on-disconnect fired. After a step
of -60 s, a silent initiator's order stayed live for 66 s instead of 5.3 s.

**Cause.** QuickFIX/J measures heartbeat intervals with the wall clock.

**Fix.** `FixEngine` keeps the monotonic times of the last message in each direction, and converts them before QuickFIX/J checks them.
Replacing that library's time source would also shift its check of `SendingTime`, for the whole process.

**Test.** `FixEngineTest.shouldKeepHeartbeatIntervalsWhenTheWallClockSteps`.

**Cost.** Three clock reads for each received message and one for each sent message; not measured.
