# FIX reports that wait behind rate-limited repeats

**Found by** an independent test of FIX (a model).

**Symptom.** A firm that exceeded its order rate repeated 30 accepted orders with `PossResend`, and cancelled one. The cancel executed at once, but its report and the shard's later fills
arrived 23 s later, when the overload ended. Nothing was lost.

**Cause.** The gateway reads a first result by submitting the order again, which the order rate refused, and which was retried without a bound. A cancel's report waits for the answers to
earlier requests, and the shard's later reports wait for it.

**Fix.** While a session reads a first result, its gateway admits requests of that stream, firm, instrument, `ClOrdID` and trading day beyond the rate. The session starts to read only once the
shard has shown that no such request can execute. It registers the exemption inside the process, so no client can claim one, and no protocol or format changes.

**Options that lost.** Answering `unknown` after a few refusals would withhold the first outcome that a resend is promised. Letting the report overtake would break the order of answers. The query's
result cannot replace the submission, because only the shard compares a repeat's content with the original's. A flag on the wire would need a new entry type, so that a shard could enforce it.

**Tests.** `FixOrderRateTest`, `FixResendTest.shouldReportCancelBehindRepeatsThatExceedOrderRate`.

**Cost.** A map lookup for each request beyond the rate. A repeat beyond the rate costs its shard a query and a log record, as a stale order already did. The credential's limits bound both.

**Wrong guess.** The first build looked the exemption up under the stream ID that shards see, which the gateway derives from the client's and the credential.

**A further cost.** An independent test of this fix (a model) sent 6,000 repeats from a firm with a limit of 1 order/s. Another firm of that gateway waited up to
8.4 s, against 1.5 s before, on a saturated machine. That is [the delay by retries](../matching/retries-delay-a-link.md), which a firm without a limit caused before too (6.8 s).
The fix stays: without it, a firm does not learn of its fills while it is over its rate.
