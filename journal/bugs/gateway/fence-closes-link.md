# A control command shortened the silence before a grace period

**Found by** an independent test of recent fixes (a model).

**Symptom.** A gateway paused for 2.7 s during `firm limit --max-order-rate`. The orders of a connected session were cancelled, although
a grace period starts only after 3 s of silence.

**Cause.** The leader closes a link that has not acknowledged a change within 2 s, and took its own close for the gateway's death.

**Fix.** A node counts every link that it has closed itself as silent.

**Test.** `ControlScenarioTest.shouldCountTheLinkThatAControlCommandClosesAsSilent`.

**Cost.** Such a link counts until the gateway [replaces it](replaced-link-delays-cancel.md), for at most 3 s.
