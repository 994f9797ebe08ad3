# A sequence reset ended a FIX connection's subscriptions

An independent test of FIX (a model) reset the numbers within a connection, and got no SecurityStatus for a later halt.

**Cause.** The subscriptions belonged to the `ActiveSession`, which a reset replaces.

**Fix.** They belong to the `VenueSession`, and their output pauses during the reset.

**Test.** `FixAuctionTest.shouldKeepSubscriptionThroughSequenceReset`.

**Cost.** None.
