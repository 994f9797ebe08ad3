# New FIX requests were refused as retries after a close

**Found by.** An independent test of client order IDs across a close (a model), after the fix for [retries with a new TransactTime](retry-with-a-new-transact-time.md).

| Symptom | Cause | Fix |
|---|---|---|
| After a basket of 70,000 orders, the firm's orders got `unknown` on every later day, and so did those of firm + 1024 | The Heartbeats waited behind the orders. The shard evicted the hashes into a shared Bloom filter, which they saturated and nothing clears. | A firm with over 4,096 requests in an evicted queue keeps one hash that matches all its requests, and that its session can confirm |
| 70 firms confirmed 1,000 orders each, and up to 17 were refused on day 2 | A confirmation travels with the next request, so each session's last burst counts against the limit of 65,536 | The limit is 2^20 |
| A Logout just after a direct answer blocked that request on later days | The Logout waited only for the confirmation of reports | It waits for that of every result |
| A lost `order_not_live` blocked the order's ID with any terms | Every such answer counted as using the ID up | Only one that the history records as such counts |
| Two lost status answers withdrew an order's confirmation | Each started a new range, and a request carries two | Only requests for a shard's log need a confirmation |

**Wrong guess.** That Bloom filters degrade gradually. One eviction moves a whole queue, which had twice as many hashes as the filter has bits.

**Tests.** `UnconfirmedRequestsTest` and `FixRebuiltRetryTest`.

**Cost.** At the limit, a shard's hashes take about 36 MiB, and more after a close. A Logout can take one more round trip.

[A later fix](one-retry-decision.md) ended the refusals after two lost results, and those of cancels with IDs from before the upgrade.

**Open.** This executes no request, and tag 7005 avoids it.

- If a firm's single hash is never confirmed, that firm needs tag 7005 for every ID up to its highest, on that shard. Many short queues beyond the limit still fill the shared filters.
