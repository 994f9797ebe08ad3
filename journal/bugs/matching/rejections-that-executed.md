# Rejections of requests that executed

**Found by** code review (a model).

**Symptom.** Two answers said `rejected` about a request that had executed or still could.

| Case | Cause | Fix |
|---|---|---|
| A mass cancel of all instruments that one shard rejected, for example because that shard had other content under its ID, while the others cancelled orders | `MassCancelResult.mergeWith` replaced a refusal, but not a rejection | The result is `unknown` with the new reason `partially_executed`. It ends automatic retries, because they cannot change it. |
| A request for a firm or instrument whose addition was unfinished | Gateways list an addition once any shard has stored it, but shards open it only once all have. In between, a shard rejected the request without using its ID, so a delayed attempt could execute afterwards. | The shard answers `no_leader`, which is not final. Older clients cannot decode a new code. |

**Wrong guess.** At first the shard refused cancels too. FIX resolves a resent order with a cancel, which it repeats until the result is
final, so an interrupted addition would have held that session's reports. Rejecting all cancels was [wrong too](../client/cancel-during-an-addition.md).

**Tests.** `MassCancelResultTest`, and `ControlsTest.shouldNotRejectARequestThatExecutesOnceAnAdditionFinishes`.

**Cost.** A batch of requests in the log has a new flag, so earlier entries replay with their rejections. During an unfinished
addition, a client that retries such a request holds its later requests for that shard, as behind any refusal.

**What remains.** A request for a symbol or firm that nobody has begun to add is rejected without using its ID, and executes if the
firm sends it again after the addition. Three promises conflict here: that answer has the status `rejected` on every interface,
a retry succeeds once the operator has added it, and a rejection is final. Recording the rejection breaks the second, and with it
the replay of a file after a forgotten listing. Another status breaks the first, and makes clients retry a misspelled symbol without an
end. Both specific promises stay. `ControlsTest.shouldNotExecuteARejectedRequestAfterItsFirmIsAdded` shows the exception.
Release 0.2.0 documents that the retry succeeds, so no rule can make the rejection final and keep its programs working. A delayed attempt of
the same Java client or stream is [fixed](../client/delayed-attempt-after-an-addition.md).

**Failed attempt.** I gave both reasons the status `unavailable`, without automatic retries, and ran a cluster. HTTP answered a misspelled
symbol with 503 every time, which its guide tells a client to send again. In a `replay`, one row with a wrong firm was undecided, so another firm's
valid order for that instrument got `out_of_order`, and the exit code was 1. Treating the answer as final in those places makes it a rejection under
another name. It is not in the product.
