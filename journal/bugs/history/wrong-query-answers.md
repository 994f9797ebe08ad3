# Three wrong answers of queries

**Found by.** Independent tests of matching, the Java client and identities (models).

**Symptom.** An accepted mass cancel for one instrument was not found. An ID that a cancel had used up today matched
yesterday's filled order. A query by order ID ignored its instrument.

**Cause.** A mass cancel has no order to look up. Queries used the scope of an undated retry, in which a used-up ID
yields to an earlier use. The instrument selected only the lookups by client order ID. Tests required the first two.

**Fix.** A mass cancel matches as `cancelled` without an order ID, because older clients cannot decode a new status. A
query takes the latest use, and filters every match by instrument.

**Tests.** `ControlsTest.shouldCancelNoLaterOrderWhenMassCancelIsRetried`,
`TradingDaysTest.shouldUseYesterdaysIdUpForTodayAndKeepItsResult` and
`OrderQueriesTest.shouldMatchAnOrderIdOnlyOnItsInstrument`.

**Cost.** A binary query by order ID must send instrument -1 or the order's own.
