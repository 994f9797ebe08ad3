# `replay` denied a symbol that was added while it ran

**Found by** an independent test of recent fixes (a model), by reading the code.

**Symptom.** While its gateway lagged behind an `instrument add LATE`, a running `replay` got `accepted` for the rows with `LATE`, and
`unknown_instrument` for the rows with `late` between them.

**Cause.** `replay` confirmed the listing only for its first unlisted symbol, and resolved the letter case of later ones with its own copy.
The library did confirm each of those rows, but compared the symbol exactly.

**Fix.** `RivanneClient.setSymbolResolver` lets the library resolve a held request's symbol with the confirmed listing. `strictOrder`
uses the same resolver, so an undecided row blocks every spelling. `replay` no longer waits for shard 0 itself.

A confirmation for each unlisted row would need no new method. But a file with a misspelled symbol would then take a round trip for each
such row, or a timeout while shard 0 is unavailable.

**Tests.** `OutdatedGatewayTest.shouldResolveTheLetterCaseOfASymbolThatIsAddedDuringAReplay` and `ListingChangeTest`.

**Cost.** A row with an unlisted symbol counts towards every shard's limit of rows in flight, because its shard is unknown.
