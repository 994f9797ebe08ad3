# A refused retry lost its `unknown` status

The Java client reported `busy` or `unavailable` after `unknown` in three cases. `RetryResultTest` covers each.

| Case | Found by | Cause | Fix |
|---|---|---|---|
| A mass cancel that only some shards executed | Independent test of the client (a model) | Only the shards' results were remembered, and none was unknown | The merged result is remembered too |
| 500,000 or more later unknown requests | Review of the journal (a model) | The older generation was dropped | It moves to a Bloom filter |
| `trading_day_required` or `trading_day_archived` | Code review (a model) | These results were not remembered | They are, without a day |

The first fix for the last case missed the router's path for results in send order, which the test showed.

**Cost.** The filter has 2^27 bits, allocated only after 1,000,000 unknown requests. A collision turns a refusal into `unknown`.

A client cannot know another client's attempts, so there a refusal describes only its own attempt.
