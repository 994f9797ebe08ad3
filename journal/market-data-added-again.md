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
