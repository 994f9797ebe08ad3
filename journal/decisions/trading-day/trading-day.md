# Closing and archiving a trading day

## Problem

History, the duplicate index and the ledger's epochs grew without bound: about 115 B of disk per request
over all replicas, and 1.8 B of memory on each. They can only be deleted at a boundary that all 64 shards
and the ledger share, with no live order across it, and without letting an old retry execute again.

## One epoch on 65 logs

The first two options were rejected by reasoning, and not built.

1. **The operator sends a command to each shard.** Each shard stops at its own epoch, so a second round
   must reopen them at the highest. Orders are refused in between, and an operator that dies there
   leaves the venue half closed.
2. **The operator names an epoch a little ahead.** A slow command finds that some shard has sealed it.
3. **The settlement window is already a fence.** A shard seals at most 100 epochs beyond the settled epoch
   that it knows. If the ledger applies the command at settled epoch S, no shard can seal S + 101 before
   it hears of S + 1. So the schedule travels in every cut and seal together with the settled epoch, and
   one ledger commit closes the day. Chosen.

Three details followed.

- 101 epochs are 10 s. The leader steps five epochs for each cut while settlement keeps up, which makes it
  2 s. One jump would fill every window and refuse orders.
- The ledger publishes a schedule only with its next settled epoch. A forced recovery of the ledger must
  keep every epoch that a shard saw settle, so it cannot lose a close that a shard has begun.
- Orders expire inside the last epoch, in the suspended steps of a mass cancel, before the seal. "The
  epoch is settled" then implies "no order of the day is live", with no further message.

A request that carries a closed day is still executed. Rejecting it would fail every request in flight at
the close, for no gain in safety. Safety needs only that a request never carries a later day than the one
on which it executes, so gateways announce a day once its predecessor's close is settled.

## Deleting a day

Dropping only the files that happen to lie before the boundary needs no format change, but leaves up to
64 MiB of events and a 33M-ID index segment on each of 192 replicas. Instead a day ends its block with
one-byte padding events, and starts new files and new merge groups. The cost is at most 1 KiB for each
shard and day, and up to nine unmerged segments for each closed day until it is archived.

When files go depends on timing, and results must not. So the archiving entry raises a first block number
that all lookups respect, and discards prefetched searches and the retry cache. Files are dropped later.

An archive holds event blocks as they are stored, and the ledger's day in the files of an ordinary ledger
store. `fills`, `nets`, `statement` and the audit read both through `HistorySource`, so the offline
verification is the audit's own code. CSV was rejected: it would have lost the rejected and cancelled
requests, which are the only answer to a refused retry.

## What the tests found

- **A wrong guess.** We first looked a retry up, and refused it only if it was absent, so that a request
  executed just after the close would still get its result. 31 of 150 simulated runs failed. A late cancel
  had used the forgotten ID up again, and the retry of an executed order was answered
  `cancelled_before_arrival`. The day is now checked first.
- The simulator first treated `trading_day_archived` as "did nothing", and 2 of 300 runs failed: the client
  had resent an applied request after its day was archived. That is the documented meaning, so the check was
  wrong. It now counts as `unknown`; a second execution is still caught by "a request applies once".
- On a real cluster, a query for an archived order timed out, because the gateway retried every refusal.
  The simulator did not notice, since a failed query breaks no promise.
- With a back office in every run, 2,497 of seeds 1 to 2,500 passed at `a33fea4`. One found the files of a
  replica that had moved away while its node's log was damaged, which `d98bc90` now deletes. In the other two,
  the simulator itself wiped two voters of a moving shard, which then halted as it must. At `3a888f7`, seeds
  10,001 to 12,000 all passed, with 5,768 closes, 3,822 archived days and 1,160 restores.

## Open

- The order path gained two integer comparisons for each request. Their effect on the burst rate was not
  measured.
- All shards expire at once. With 1M resting orders, requests waited 1 to 2 s on a busy machine. Without spare
  CPU, a close also causes [refusals](../../runs/feature-costs.md#the-close-of-a-day).
- An application that resends an old request as new, after its day is archived, gets a second order. The
  venue cannot tell, which is why the day is part of the client interfaces. [IDs across days](ids-across-days.md)
  closes this for the CLI and HTTP.
- The memory of each firm's highest ID is kept across days. It is bounded by the firm count.
