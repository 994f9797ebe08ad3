# A closed link delayed cancel-on-disconnect after its gateway had reconnected

**Found by** an independent test of recent fixes (a model), by reading the code.

**Symptom.** After a matching node had closed a gateway's link, a client's close started its grace period up to 3 s late, although the
gateway had reconnected and reported it. The docs promise "at once".

**Cause.** A node counts a link as [silent](fence-closes-link.md) for 3 s if it has closed the link itself, for a full pipeline or a late
acknowledgement. It could not tell that a new link came from the same gateway loop, so the old one kept its sessions connected.

**Fix.** `PresenceUpdate` names the gateway loop, which sends one on every new link, even without sessions. That ends the loop's closed links.

Treating the close for a full pipeline as the gateway's death would cancel the orders of connected sessions with short periods.
For 3 s after its own pause, a node still counts every closed link as [silent](grace-periods.md), because a session may have moved to
a gateway that has not reconnected yet.

**Test.** `ControlScenarioTest.shouldStartThePeriodAtOnceAfterAGatewayHasReplacedAClosedLink`, in which a control command closes the link.
A full pipeline takes the same path, but needs 2 million pending requests.

**Cost.** One more frame on each new link.
