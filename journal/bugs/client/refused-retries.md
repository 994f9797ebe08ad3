# A refused retry lost its `unknown` status

The Java client reported `busy` or `unavailable` after `unknown` in three cases. `RetryResultTest` covers each.

| Case | Found by | Cause | Fix |
|---|---|---|---|
| A mass cancel that only some shards executed | Independent test of the client (a model) | Only the shards' results were remembered, and none was unknown | The merged result is remembered too |
| 500,000 or more later unknown requests | Review of the journal (a model) | The older generation was dropped | It moves to a Bloom filter |
| `trading_day_required` or `trading_day_archived` | Code review (a model) | These results were not remembered | They are, without a day |

The first fix for the last case missed the router's path for results in send order, which the test showed.

**Cost.** The filter has 2^27 bits, allocated only after 1,000,000 unknown requests. A collision turns a refusal into `unknown`.

## Attempts of another client: no fix is possible

Take two runs in which a new client, or an HTTP call, sends a request to a gateway that cannot reach its shard. In the first run it is the
first attempt. In the second, an earlier attempt went through another gateway, and has executed or is still in the network. The gateway has
received the same messages in both, so it gives the same answer. Recording each attempt elsewhere does not help, because the earlier one may
not have reached any node yet.

That answer would have to be `unknown`, for every refusal. But an overloaded venue must answer with an explicit `busy`, and a cut-off minority
must refuse. So a refusal describes one attempt, as the protocol, the HTTP page and `openapi.yaml` say, and only the sender knows whether
there was another. Asking the shard first does not help either: it may find nothing, and then receive the earlier attempt. Using the ID up would end that race, but it
needs the log entry that an overloaded or cut-off shard cannot write. Where a shard does see the request, its first result and every `trading_day_required` precede `busy`
(`RetryGuard`). `RequestRoutingTest.shouldAnswerUnknownForARefusedRetryFromANewSession` is expected to fail.
