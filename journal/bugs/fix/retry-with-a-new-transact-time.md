# A FIX retry with a new TransactTime traded twice after a close

**Found by.** Independent tests of FIX and of a record of clients' requests (models). The manual called it defined behaviour.

**Symptom.** An order traded, and its connection failed before the reports arrived. After the close, an application on a stock engine built the order again, and bought 200 shares
instead of 100. An order that a cancel over HTTP had preceded also executed after a close, and so did the FIX repeat of an order of another interface.

**Cause.** A `TransactTime` above the firm's highest at the close counted as proof of a new request. It proves only that the message is new.

**Fix.** From cluster version 6, such a request executes under an earlier day's ID only if its terms differ, or if its session has confirmed the earlier result.

- Each FIX request carries a session key, a number, and the numbers through which the engine has answered a TestRequest behind the results.
- A shard keeps a hash of each decided request until a later request confirms it. The hashes outlast an archiving.
- The history decides about other sessions and interfaces: the search for the ID now covers all retained days, and selects a use with equal terms, or a used-up ID.
- The answer is `unknown`, and not the first result. That result would tell the sender of a new order that it had been filled.

| Option | Verdict |
|---|---|
| The session stores the last day that it has confirmed | After an archiving the shard has only a highest ID, so one lost answer would block all lower IDs for good, and so would a new session |
| The session stores its unconfirmed requests | A gateway that fails has not saved the last ones, and a retry on another session finds none |
| Confirmation by report position | Rejections and mass cancels have no report, and tag 7003 moves the position without a delivery |
| A message to each shard for each confirmation | A log entry for each shard, session and second |
| **Hashes in the shard, confirmed by later requests** | Chosen. A lost result blocks one ID with one set of terms. |

**Wrong guesses.** One confirmed range was not enough: after a loss, the shards had not yet heard of the last confirmations before it, so a request carries two.
The first limit on the table marked a firm as doubtful for good. Bloom filters degrade gradually instead.

**Tests.** `RetryModelTest` runs every history of three steps, and a sample of six, against a model that knows which attempts belong together. It fails with
`-DretryModel.clusterVersion=5`. `FixRebuiltRetryTest` covers the gateway's confirmations, and `UnconfirmedRequestsTest` the limit.

**Cost.** A FIX request is up to 40 bytes longer in the log. One whose ID a retained day may have used needs a search of that day. A new request with the ID and the terms of another
session's, or of an unconfirmed one, gets `unknown`. A shard holds up to 2^20 hashes, and beyond them up to 4 MiB of filters.

**Two more ways.** An independent test (a model) found these in the fix:

- A market order without a time in force is IOC over HTTP and day over FIX, so its retry had other terms. `RequestTerms.hashRebuiltTerms` takes the two as equal
  (`TransactTimeTest.marketOrderWithTheDefaultTimeInForceOfAnotherInterfaceIsARetry`).
- The Logon's replay confirmed the first result, so a refused retry executed when the application answered `unknown` with another attempt. A shard now keeps the refusal until the close
  (`FixRebuiltRetryTest.shouldNotExecuteRetryOfOrderWhoseReportWasLost`). Keeping it for good would block an engine that sends the same order each day.

**Later.** A refusal now outlasts the close, and a shard also recognizes the archived requests of other interfaces; see [the next fix](one-retry-decision.md).
