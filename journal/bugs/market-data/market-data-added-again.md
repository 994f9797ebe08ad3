# An instrument that was added again got the trades of an outage

**Found.** By an independent test of the Java client (a model), in 2 of 2 runs. A reader removed one of two instruments of a shard while its
gateway was paused, and added it again. It then got trades from before the removal, none of them twice.

**Cause.** A subscription has one position for each shard. If another instrument keeps that position, the gateway reads the missed trades of
all selected instruments from it. [The heartbeat](market-data-resubscription.md) discards only the events in transit.

**Fix.** After that heartbeat, the client also ignores an instrument that it had removed until the instrument's next snapshot. Every change of
the selection causes one.

**Test.** `MarketDataTest.shouldNotGiveAnInstrumentThatIsAddedAgainTheTradesOfAnOutage`, which got the trades from 127 on without the fix.

**Cost.** Such a subscription starts at its snapshot, so a reader that lags gets no trades of that instrument until it has caught up.

**Rejected.** The same rule for every added instrument. Nothing promises it, and lagging readers would start later than they do.

## A shard's only instrument

**Found.** By a later independent test of the Java client (a model), in 4 of 4 runs. The reader removed a shard's only instrument and added it again. A frame of the
old subscription arrived, and then the connection closed. The next connection delivered the old subscription's trades.

**Cause.** The new subscription reset the shard's position and forgot the removal. The old frame then set the position back.

**Fix.** Only a snapshot ends the record of a removal.

**Test.** `MarketDataTest.shouldNotResumeEndedSubscriptionAfterReconnect`, which got the trades from 127 on without the fix.

## An instrument that is added for the first time

**Found.** By reading (a model). It got trades from the shard's position, which can precede its subscription by a whole outage.

**Fix.** The rule that was rejected above: in the Java client, every added instrument's events start with its snapshot. The record of removals is gone.
A binary client sets the position itself, and gets all selected trades after it, as the protocol says.

**Test.** `MarketDataTest.shouldNotGiveANewInstrumentTheTradesBeforeItsSnapshot`.

**Cost.** A lagging reader gets no trades of a new instrument until it has caught up.
