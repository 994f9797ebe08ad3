# An upgraded shard lacked prices, and its days could not be archived

**Found by** the independent tests of auctions and of operations (models). The wrong source of a closing price was a known issue.

**How it showed.**

- An instrument traded under release 0.1.0, and not after the upgrade. That day had no closing price for it, so its archive failed the audit, and no later day could be archived.
- After an overnight upgrade, a change for the open day was refused for a trade of an earlier day.
- The first close gave such a trade as `last_trade`.

**Cause.** Cluster version 5 started without a previous close and without the fill count at the start of the day. Snapshots of version 1 lack the last prices too.

**Fix.** The entry that starts version 6 waits while `LegacyPriceRebuilder` reads the fills, from the end of the upgrade's day backward, until each instrument has a price. It sets the missing state, and
completes the closing prices of the days that release 0.4.0 has closed since, with the splits and tick changes of those days.

| Option | Why it lost |
|---|---|
| Let the audit excuse a missing price | The price stays wrong, and so do the next day's references |
| The leader reads in the background, and logs the prices | A close, a change or an archiving can precede that entry, and each needs a repair of its own |
| Every shard reads all its days | A cluster that started with 0.4.0 needs nothing. The bounds of transact times already store the day of the upgrade. |

**Tests.** `UpgradedPricesTest` runs 400 random histories of trades, busts, closes and restarts across the versions, and compares each with the same history under version 6 alone. It and three examples failed without the fix.
It also found a mistake in the first fix, which gave no reference price to an instrument whose only trade was busted.
With real processes, a cluster of 0.1.0 whose archiving had failed under 0.4.0 archived all three days into the same directory.

**Cost.** One read of the upgrade's day on every replica, and of earlier days for an instrument without a price. An overnight upgrade from 0.2.0 or 0.3.0 reads only an empty day. The time for a full day was not measured.

**What cannot be derived.** A trade of 0.1.0 on an archived day is no longer in the shard. If a split preceded a tick change among the completed days, its price is not rounded to the old tick, which the shard does not keep.
The audit still accepts `last_trade` without a trade, because archives of 0.4.0 have it.
