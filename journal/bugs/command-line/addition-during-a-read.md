# `nets` and `statement` failed on an instrument that was added while they waited

**Found by** independent tests of the back office and of the command line (models).

**Cause.** They read the listing once, before waiting for `--to-epoch`.

**Fix.** They read it again once the range is settled. Every shard has an addition before any trades it, so one answer
is enough.

**Test.** `ListingTest.shouldNameAnInstrumentThatIsAddedWhileNetsWaits` failed at 0979fb3c. **Cost:** one more control read
of each shard.
