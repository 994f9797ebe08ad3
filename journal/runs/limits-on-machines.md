# The operator's commands at the limits, on separate machines

## Question

Do `restore`, `recover`, a rolling `restart` and `rebalance` finish, and keep every acknowledged order, on a history of about 300M fills and under load? Does a real power loss at the peak, also of all machines at once, lose anything
with this release's write turns and fixed log writes?

One machine cannot answer this. Its nodes share a disk and a kernel, so a killed process loses no unsynced write, and a burst there needs all its CPUs and memory.

## Run

An independent test (a model) ran `252cdb7d` on 20 machines, 17 of them nodes, for 109 core-hours. Each row is one run. The machines' speeds vary, and their network is tunnelled.
**No acknowledged order was lost, and no answer was wrong.** The tester's own HTTP client retried its 500,000 acknowledged orders and got the same order IDs. The other orders rest on `load`, `check` and `audit`.

| Command | Fills | Load, requests/s | Seconds | Result |
|---|---|---|---|---|
| `audit` | 319M to 609M | Up to 200,000 | 50 to 93 | Passed. During a `rebalance` it exits with 1, because moved replicas stay unchecked. |
| `backup`, killed and repeated | 320M | 200,000 | 41 | 5.5 GB |
| `restart` of 17 nodes | 345M | 200,000 | 161 | Nothing refused or unknown |
| `rebalance` of 63 replicas | 420M to 570M | 2M for 80 s | 139 | Nothing refused or unknown; p99 108 ms |
| `drain` of three nodes, while all machines lose power | 390M | 200,000 | 41 | Complete |
| `restore`, a power loss, and the start | 450M | None | 16 at most for a machine | `audit` passed |
| `recover` of the ledger, 175M fills behind | 570M | Light | 159 | After [a failed run](../bugs/recovery/outdated-recovery-plans.md) |
| `recover` of 64 shards | 592M | 500,000 at the loss | 2 | After a failed run of 164 s, for the same bug |
| `statement` of all firms | 570M | Light | 347 and 408 | [Half was avoidable](../bugs/command-line/configuration-for-each-row.md) |
| `day archive`, killed and repeated | 592M | 200,000 | 261 | Nothing refused |

| Power loss | Requests/s | Effect |
|---|---|---|
| One matching machine | 2M | p99 under 1 s in the sampled seconds |
| A zone with the ledger's leader | 2M | 393,423 unknown attempts, p99 up to 5 s |
| All machines | 2M | Trading after 11.6 s, no backlog after 28 s |
| A zone, and 20 s later all | 3M | Trading after 10.6 s, then a stall of 13.6 s until a slow node had started |

Not run: `add-node`, `replace`, systemd, and the fixes of these finds. By reading, a full day's ledger would exceed the 120 s that `recover` allows for a download, and `backup` survives only four restarts of its sources.
