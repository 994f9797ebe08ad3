# A rejected FIX report counted as delivered

An independent test of FIX (a model) stepped one gateway's clock by 5 minutes. QuickFIX rejected a fill's `SendingTime`, counted its number and
logged out, and the fill never arrived. Both sides also rejected each other's Logouts, up to 62,000 times.

**Cause.** The next connection took every sent report for which no resend was requested as received. Nothing read an inbound Reject.

**Fix.** A Reject with `373=10` withdraws the report's delivery and ends the connection. Any other Reject of an unflagged report repeats the unconfirmed
reports once. A Reject can also be lost. FIX requires a Logout behind it, so two session messages that the gateway has not read make it repeat every
unconfirmed report. With only one, the engine stopped at that Reject, which then concerns the last report; that one was already repeated.
The gateway closes the connection after any Logout of its own.

**Wrong guesses.** Repeating everything after one unread message gave 84 repeats in `FixFailoverTest`, whose limit was 3, because a lost Heartbeat looks the same.
With two, 2 of 12 seeds still failed: the stored inbound number is lowered to the oldest unconfirmed answer, so Heartbeats that had been read counted as unread.
The state now also stores the first unread number, and 24 of 24 seeds pass with the test unchanged.

**Tests.** `FixDeliveryTest`: `shouldRepeatFillWhoseSendingTimeWasRejected`, `shouldRepeatEveryUnconfirmedFillAfterLostReject`,
`shouldRepeatFillWhoseContentWasRejectedOnce` and `shouldCloseConnectionAfterRejectingSendingTime`.

**Cost.** Flagged repeats after two lost session messages. An engine that rejects the content of a flagged report does not get it again.
