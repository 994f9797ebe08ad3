# A FIX fill lost after a refused Logon

A review of the journal (a model) found it, and showed it with QuickFIX for C++: a fill in transit at a disconnect
never arrived if the next Logon was refused once.

**Cause.** That engine counts the refusal's Logout, so its ResendRequest starts one number late, and the gateway took
the fill as received.

**Fix.** Each number before the Logon that is not resent as an application message may be a refused Logon. As many
unconfirmed reports before the requested one are sent again with `PossResend`.

**Tests.** `FixSequenceTest.shouldDeliverFillWhoseSequenceCountedRefusalSkips`.

**Cost.** A Heartbeat that is lost in a disconnect looks the same, and can cause one flagged repeat. `FixFailoverTest`
forbade all repeats. It now allows one for each number that the initiator gap-filled before a Logon; its seed has one.
