# A FIX session that had every report could not log on after the archiving

An independent test of FIX (a model) logged QuickFIX/J out right after its order's expiry. Once the day was archived, each Logon was refused.

**Cause.** The stored position is the confirmed one, which was still before the expiry.

**Fix.** With unconfirmed reports, the gateway sends a TestRequest before it answers a Logout, and reads the Heartbeats behind that Logout.

**Test.** `FixReconnectTest.shouldContinueAfterLogoutBehindExpiryAndArchiving`.

**Cost.** One round trip for such a Logout, or 0.5 s if the engine does not answer. A session that disconnects without a Logout has no proof of its last reports, and still needs `7003=OLDEST`.
