# Attempts to break resumed boots, FIX repeats and cursors

A model that had written none of these rules read them and tried them on real processes: 2 or 4 shards, five ledger nodes, and the build `1892687a`, or one with the first two
fixes below. Another `RUNTIME_DIRECTORY` stood for another machine. The load average was 50 to 100, so no time is a measurement. Each trial ran once.

## Finds

| Find | Evidence | Rule |
|---|---|---|
| A sole voter moves to another machine, its group grows, and its first machine starts again. The record there still matches, and no quorum fences the boot, so it leads on its old log. | Two leaders in `SoleVoterTest`. The real node stopped on a `DivergenceException` at each start, and both shards stayed without a leader. | A sole voter never resumes. Its handshake needs no quorum, so it waits only as it did before. The repeated trial lost none of 3,411 orders. |
| A batch number does not identify a batch. A killed process leaves batch `n + 1` unrecorded, a copy that ends at `n` syncs another `n + 1`, and the first disk still passes as current. | From reading, and `LineageTest`. It needs two kills within a batch each, so it was not tried on real processes. | A start records the log's last batch, and its first batch holds only the lineage. That costs one sync. |
| A restored cluster has the original's ID, so both used the same records on one machine. A drill ends the original's lineages, or cannot lock its own. | A restart beside a dead node stopped trading, in a trial and in `RestoreIdentityTest`. | The record's name has the backup's ID. The restore ID lost, because it changes when a machine joins. Two restores of one backup on one machine still share records. |

## Resumed boots

In the trials with a disk, C was killed, A and B committed, both were killed, and B and C started. Four clients sent resting orders throughout, and every acknowledged one was looked up after A had returned.

| Trial | Beside the dead A | Lost |
|---|---|---|
| The current disk | Trades | 0 |
| A copy taken while stopped, or while running | Waits | 0 |
| Only the log is old; its last two batches are erased | Waits | 0 |
| Only the snapshots are old, after 40 s at 150,000 requests/s | Waits | 0 |
| Only the shards' directories are old, at a rate that needs no snapshot | Trades | 0 |
| The current disk on another machine | Waits | 0 |
| An old copy that starts twice; the current disk after an old copy has run | Waits | 0 |
| Another machine and back, also with a start alone first | Waits | 0 |
| A disk from before `replace` | Waits | 0 |

| Trial | Result |
|---|---|
| 16 rounds of kills and restarts of up to five nodes, beside a dead matching node and two dead ledger nodes | Trading resumed each time. `check` found no violation in 12,196 checks of durability. |
| Seven rounds of restarts while a dead node is drained, and while its successor is | Both moves completed, and nothing was lost. |
| A copy beside the running original, with the same and with another runtime directory | The copy exited, and nothing was lost. |
| A replica that is 15 s behind resumes alone | `recovering`. A query, a list and `fills` failed. |
| A ledger node that missed a revocation resumes alone | `recovering`. The gateway refused the token, and `nets` and `day` failed. |
| Restarts of all matching or all ledger nodes between `recover` and `reopen` | The audit passed. |

## FIX repeats

A scripted engine reused a small set of `ClOrdID`s across closes, and gave each request its own quantity. It repeated requests unchanged, with `PossResend`, and with that flag and a new `TransactTime`.
It also skipped messages, and disconnected without reading answers or Rejects, up to 20 at a time and also with both gateways killed.

| Five runs | Count |
|---|---|
| Requests; closes; archivings | 1,800; 55; 5 |
| Steps of the firm's `TransactTime`, from 2 days back to 3 years ahead | 51 |
| Steps of the gateways' clocks by up to 100 s; of the other nodes' clocks, with libfaketime | 22; 20 |
| Malformed requests whose first Reject was not read | 326 |
| **Executed twice, executed after a rejection, or without a Reject** | **0** |
| **Unflagged repeats of reports, or reports that disagree with the live orders** | **0** |

A control run with unflagged repeats under a new `TransactTime`, which are defined to execute, did show a second order. A shard's time follows a step only after a minute or a restart, so just one run
moved it far, by 2 days. Cancels and replaces were not repeated, and a duplicate rejection that names a live order did not count as a rejection.

## Cursors

| Trial | HTTP, Java |
|---|---|
| The ledger is recovered | Cursors stay valid. A resumed and an uninterrupted stream equal a new one. |
| Shards are recovered, also while the gateway is paused | Refused, and so is a FIX Logon without `7003` |
| That gateway resumes while the ledger is paused | It serves no order and no cursor. Its subscriber ends with `HISTORY_CHANGED` after `reopen`. |
| The ledger is then recovered from two nodes that missed the reopening | A third history ID; the cursors of both earlier ones are refused. |
| Two restores of one backup: cursors from before and after the backup, from the other restore, and from a restore on the original | Refused |
