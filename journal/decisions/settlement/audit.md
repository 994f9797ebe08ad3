# Audit

## Problem

Zero-sum does not reveal a dropped or doubled fill, and the ledger's own digests share code with
netting. The audit has to recompute a burst's 270M fills independently, in bounded memory, while
trading goes on.

## Choices

Decided by reasoning; the alternatives were not built.

- **Exact rows, not a second linear digest.** A digest would be cheaper, but could not name the firm
  and the asset that differ. Epochs are independent, so batches of them are summed in parallel.
- **Other arithmetic.** Netting sorts and adds 128-bit pairs. The audit uses a hash map of wrapping
  longs and counts their overflows.
- **Fill ranges too.** A firm's trade with itself has no rows, so rows alone would miss its loss.
- **Shard replicas send digests, ledger replicas send rows.** The events of three replicas would be
  about 20 GB for a burst. Rows are smaller, and hashing them in the audit checks what each replica
  has stored instead of the hash that it remembers.
- **Unchecked is a failure**, but the other checks still finish, so a dead replica hides no difference
  elsewhere.

## Measurements

On a shared 32-core VM at load average 74, with 64 shards: 12.4M fills took 5.1, 7.2 and 7.4 s and
12.3 to 12.8 s of the command's user CPU. An empty cluster took 2.1 s and 4.9 s of CPU. Extrapolated,
270M fills take 65 to 115 s there; a full burst has not been measured.

The likely limit, not profiled, is the busiest shard's replica: one worker decodes its blocks twice,
once for fills and once for the digest.

That second decoding is gone: a block ends where the next one starts, so the digest decodes only the last
block of each page. Its gain was not measured by itself. Afterwards, 19.7M fills took 23.5 s of the command's
user CPU against 8.1 s for an empty cluster, at a load average of 120. That is 0.8 µs for each fill, or 210 s
on 12 threads for a burst.

## Handshakes that timed out together

With four test clusters on six busy cores, `audit` reported every replica as silent while all were up. Each
concurrent request opened its own connection, so the audit of 64 shards began with a burst of mutual TLS
handshakes on one cold event loop. None finished within an attempt's 3.75 s, the timeout closed them, and the
retry began them all again. A longer timeout would only have moved that cliff.

`ConnectionPool` now opens one connection at a time for each service, and a request takes whichever is free
first. Alternating audits of an empty default cluster, at a load average above 100 that fell during the runs:

| Connections | Wall time, s | User CPU, s |
|---|---|---|
| One for each concurrent request | 64.4 (failed), 9.1, 5.2 | 6.6, 5.2, 5.2 |
| **Opened one at a time** | 29.7, 6.2, 4.5 | 4.6, 5.0, 4.2 |

Requests that wait at a node now get their connections in turn, a handshake apart.
