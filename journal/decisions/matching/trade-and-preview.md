# One trade, one match preview, and trading phases

**Problem.** A fill needed an incoming request, which an auction lacks, and settlement never saw the aggressor. The risk checks, self-trade
prevention, price bands and fill-or-kill each predicted the match by themselves. A halt was a boolean in four formats.

| Decision | Option that lost |
|---|---|
| `TradeRecorder` fills one reusable `Trade`, with a buyer, a seller and an optional aggressor, for the history and the epoch. The history's fill event still needs an aggressor. | The book fills it: that would load IDs for every listener, also in the book's own benchmarks |
| `MatchPreview` answers each question when it is asked | One eager walk for all rules: a plain order asks nothing, and must read nothing |
| `TradingPhase` in the controls, the engine and market data, encoded so that a halt has its old bytes | A new snapshot section and wire field, which would need a second reader |

**Cost.** The machine had a load of 35 on 32 CPUs. `scripts/benchmark-components Shard` (`OPEN`, 100 requests an entry) could not resolve a
difference: eight alternating runs of the first version gave 241 to 549 ns of thread time before, and 237 to 804 ns after.

So both builds ran in one JVM, under two class loaders, in alternating entries of 2,000 crossing orders. The table has the change of the median
of 1,000 entries, at about 700 ns an order, for each JVM.

| Build against the old one | Change in % |
|---|---|
| The old one again | -2.5, -0.6, -0.6, +1.7 |
| Parties selected through `Side` constants | 0.0, +0.1, +1.1, +1.5, +2.0, +2.9 |
| Parties selected by side code, which stayed | -0.5, -0.3, 0.0, +0.7, +0.7, +1.7, +3.0, +3.3 |

**Wrong guess.** That the enum lookups were the cost: removing them changed nothing measurable. The mean of +1% is within the control's spread.
If a quiet machine confirms it, the likely cause is the two copies of client order IDs for each fill.
