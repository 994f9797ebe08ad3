# Large orders waited for a count although half of the limit was free

**Found by** the count of answers in [the fix of the limit](credit-limit-exceeded.md) (a model).

**Cause.** Each grant added half of the free credit. After two or three grants nothing was free, so the ledger lowered every shard's cap and took the surpluses back.
A reservation that had lost its surplus then asked for totals for 2 s, during which no grant had one.

**Fix.** A surplus is what that reservation has used so far, but at least an eighth and at most half of the free credit. It lasts while orders use it, and a reservation ends with it. The bound does not depend on these amounts.

**Measured** as in that entry, with the mean of six seeds (one for L/20,000). These are the orders that waited, and the longest wait in counts.

| Variant | L/200, 0.5 L in 10 s | L/200, 0.9 L in 10 s | L/1,000, 0.9 L in 10 s | L/50, 0.5 L in 10 s | L/200, 0.9 L at once on one shard |
|---|---|---|---|---|---|
| Before | 37%, 4 | 53%, 5 | 13%, 27 | 77%, 3 | Not run |
| The empty reservation ends | 46%, 4 | 68%, 4 | 20%, 8 | 75%, 3 | Not run |
| Also kept while used, with half | 46%, 4 | 68%, 4 | 22%, 8 | 73%, 3 | 99%, 29 |
| An eighth instead | 20%, 3 | 37%, 4 | 7%, 5 | 73%, 3 | 99%, 81 |
| **From an eighth to half, by use** | **20%, 3** | **37%, 4** | **7%, 5** | **73%, 3** | **99%, 33** |

Surpluses that never expire, and topping them up unasked, changed these by a few points either way.

**Wrong guess.** The empty reservations seemed to be the cause. Ending them alone made it worse, because more grants then took half.

**What remains.** Of the orders of about L/200, 22% exceed the cap of L/128, and wait on any shard without a grant. No hard limit lets all 64 shards accept an order above 1/64 of the free credit without asking.

**Test.** `CreditBoundTest.shouldLeaveTheOtherShardsTheirCapsAfterSeveralGrants`.
