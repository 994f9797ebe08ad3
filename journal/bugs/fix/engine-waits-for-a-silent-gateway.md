# A FIX engine that the venue had logged out lost its orders at a silent gateway

- **Found by** an independent test of cancel-on-disconnect (a model), on real processes.
- **Symptom.** One gateway was silent, and the matching nodes paused for 2.5 s. The other gateway logged its engines out. One with both addresses waited 10 s for the silent gateway, and lost its orders.
- **Cause.** A [dismissal](../gateway/dismissed-sessions.md) lasts 3 s. That suits the Java client, which tries other gateways meanwhile, but a stock engine tries one at a time.
  By reading, a planned stop was no dismissal at all for FIX, because the FIX server logs its engines out before the gateway drains.

**Fix.** The FIX server marks its connections as a relay's before each logon, and reports each Logout or refusal whose cause is the venue's. The dismissal of such a session continues while any gateway is silent, for up to 60 s (`Dismissals`).
A gateway whose process has closed its links is not silent, because it refuses connections at once. A gateway that reached no node at the dismissal repeats it to each restarted one.

| Other option | Why not |
|---|---|
| No Logout unless another gateway is known to be better | A gateway that is cut off from everything knows of none, and its engines would never fail over |
| The same wait for all clients | Dead Java clients would keep their orders for no reason |
| No limit | A dead machine stays silent until it is replaced |

**Wrong guess.** The first version still failed its test. The session's own connection logged on again at another loop of the same gateway, which had not yet noticed the outage, and the shards took that for the engine's return.
A dismissed session now makes no further logon.

**What no design can fix.** An engine that dies at its Logout and one that waits for a silent gateway send the same: nothing. So any limit cancels either the first late or the second wrongly.

**Tests.** `FixGracePeriodTest`, from `shouldKeepOrderWhileMatchingNodesPauseAndTheFailoverGatewayIsSilent` to `shouldStartGracePeriodAtOnceIfDismissedEngineClosesAfterItsReturn`.

**Cost.** An engine that does not return from such a Logout keeps its orders 3 s longer, or up to 60 s while a gateway is silent. A restarted node counts a gateway that has not connected as silent.
