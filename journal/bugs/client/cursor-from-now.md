# A stored cursor of a subscription from now skipped fills

**Found.** By an independent test of the clients (a model). With one shard's leader paused, a Java client stored the
cursor of another shard's fill, restarted from it, and never got the fill that the first shard made meanwhile.

**Cause.** The gateway sent events while other positions were still "now", so their cursors held -1. On resumption,
that meant a later "now". Nets and the first `EpochSettled` had the same defect.

**Fix.** The gateway sends no event before every selected position is known, which also covers old jars and binary
clients. A shard without a reachable leader starts at the last position that the gateway's loop has seen.

**Tests.** `SubscriptionStartTest`. It replaces an expected-to-fail case of `ReportStreamTest`, whose fake gateway had the defect.

**Cost.** If a shard has had no reachable leader since the gateway started, a subscription from now gets no event until it has one.

**Wrong guess.** The nets' head poll took subscriptions to start in the order of arrival. One that started after a later one could
have been served from a poll without its firms, so nets cursors now have their own filter version.
