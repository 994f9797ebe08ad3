# Pages of the manual contradicted each other

- **Found by** an independent listing of the manual's promises, and an independent test of a venue's day (models).
- **Cause.** A feature's page stated an exception that an older, general sentence lacked.
- **Rule.** The stronger promise stands where the product keeps it or can be made to. Otherwise the general sentence now names the exception that release 0.4.0 already documented elsewhere.
- **Test.** None applies to prose. `CommandReferenceTest` keeps the help and the command reference equal.

| Contradiction | Settled |
|---|---|
| A credit limit holds, but could be exceeded fivefold | The product keeps the limit by default |
| A mass cancel leaves no order live, but a replaced FIX connection's order could follow it | The product fences that connection; two corners are known issues |
| A retry never executes again; an `unknown` stays `unknown`; a flood harms only its sender; a move fails no order; one burst of the order rate | The promise stands, and the exceptions are known issues |
| Every rejection uses its ID | Not `not_authorized`, nor FIX's rejection of an unsupported field, which reach no shard |
| Self-trade prevention in an auction | It acts on an incoming order, and an uncross has none |
| A market order's remainder is cancelled | A `day` order first takes part in the auction |
| The help of `instrument halt`, `instrument band`, `day prices` and the topology commands | Follows the pages on controls, archives and topology |
| Only `resume` ends a halt | `auction start` does too |
| `day close` at any time | Not during a closing auction |
| `up` and `deploy` keep the zone rule | With three zones or more |
| A lagging minority never slows a leader | A full heap is not lag, and makes it refuse orders |
| A repeated command prints its first result | Until the day is archived |
| Limits are constants | Some follow the heap, or are the client's options |
| `day prices` lists each instrument; control totals count trades; a split rounds to the tick | Only those that have traded; also a split's transfers; at least one tick |
