# A FIX report that was requested again had no flag

An independent test of FIX (a model) killed QuickFIX/J while its application handled a fill. The restarted engine asked for that number, and got the fill
under a new one without `PossResend`, so the application booked it twice.

**Cause.** A ResendRequest was taken as proof that the first copy had not arrived.

**Fix.** If any report of the previous connection is sent again, the reports have `PossResend` until the stream has caught up.

**Tests.** `FixDeliveryTest.shouldFlagFillThatIsRequestedAgain`. Two tests of `FixSessionTest` expected no flag on a report that was lost in transit,
which the gateway cannot tell from this case. They now expect it.

**Cost.** Reports that arose while the session was disconnected can have the flag too.
