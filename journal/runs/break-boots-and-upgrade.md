# Attempts to break the rules for boots, formats, files and recovery

The rules of 0.4.0 were tried on real processes, without their authors' help. Each cluster had 2 to 4 shards, five ledger nodes and a
network namespace for each node, on 12 CPUs of an overloaded machine, so no time below is a measurement. After each step, every acknowledged
probe order was queried. The builds were `d00739ee`, and then `5694de20` or its predecessor before a rebase.

## The find: the settled epoch fell after `recover`

`check` reported a ledger read of epoch 304 that had started after epoch 305 had settled. The ledger answered as soon as it had rebuilt the epochs that
the *shards* had seen settle, and the lost replicas are at least one cut ahead of them. With cuts blocked, the simulation fell from 159 to 109.

| Option | Verdict |
|---|---|
| Let the command wait | Other readers do not wait with it, and it can be interrupted. |
| Rebuild through the last sealed epoch | It would repeat the ledger's own settlement, also for day closes that never committed. |
| **Confirm no read before the last epoch that every shard had sealed** | Chosen. No later one can have settled. The bound is in the ledger's log. |

Credentials do not wait for that bound, because a shard's `recover` must be able to close the venue while settlement is stalled.
The repeated trial had no violation of settlement. Its record stayed incomplete: `recover` lost credential changes, as documented, which `check`
reports, and the recorder kept retrying the revocation of a lost credential.

*Wrong guesses for the test.* A partition in both directions does not open the gap. Shards must go on sealing, and their reports must still arrive.

## Trials

| Trial | Result | Release 0.3.0 |
|---|---|---|
| One or two of three nodes formatted again, behind partitions, with `trust` | `trust` refused. One heals; two halt until `recover`. Nothing lost. | `trust` accepted. With two, a replica diverged and trading stopped. |
| Two and three ledger nodes formatted again | Heals; halts until `recover` | |
| Five first starts with late nodes, a partition, kills and a second `format` | Each became healthy. | |
| Two machines never arrive: `replace`, `drain`, `rebalance` | The cluster starts. | |
| 15 rounds with a copy at the same address, chosen by each peer's ARP entry: partitions, all voters restarted, moves, ledger nodes, `trust` | Nothing lost; `check` and `audit` passed. | |
| Six copies at their own addresses | Nothing lost; see below. | |
| Copies of recovered ledger nodes; the old process after `replace` | Nothing lost | |
| A sole voter that missed revisions, beside a dead node; one on its disk from before a move | Resumes; acknowledges nothing | |
| Ledger survivors that missed fills, or a close and a restart of all nodes | The same nets and statement | |
| `fault-test --seed 90101 --faults 42 --matching-nodes 4 --shards 4 --load-rate 5000`, drawing from all kinds | Passed: 138,313 attempts, 1,180,761 fills | |
| Root runs `renew`, `firm add`, `bundle`, `add-node`, `replace`, `up`, `backup` and `day archive` in a user's cluster with linked files | Owners, modes and links kept. `d00739ee` still left `add-node`'s directory to root. | Links replaced; the user's `up` failed. |
| `lost+found` in the directories of data, backups, archives, statements and restores; ramfs | Accepted | |
| Upgrade after a kill under load, with a closed and an archived day | Equal results, fills and statements. FIX repeats got their first answers. The orders of the session that did not return were cancelled. `audit` and `day verify` passed. | |
| That release's backup restored twice, and a backup of the first restore | The audits passed, and no order ID was shared. | |

**Two processes do not always leave exactly one.** In one of the six trials both exited, and in two both still ran after 40 s while trading went on. In one round at the same
address, the process that was kept exited after the other had been killed. Each group orders its boots by itself, which would explain it, but the cause was not traced.
A restart repaired each case.

**An upgrade within 240 s of a day's opening**, with an archived day, answered FIX repeats without `PossResend` with `unknown: trading_day_required`. That follows from
the [bound](../../docs/contributors/history.md#transact-times) for earlier releases.

Not tried: a copy of a node in a restored cluster, release 0.3.0 as a control for two processes, and a false exit when a node returns after a `recover` without it.

## Review of the changed checks

| Check | Verdict |
|---|---|
| `SequenceGapsTest` | Follows the new clock. It had lowered the missed recoveries from 30 to 25 without need, and now has 30 and 40. |
| `BlankDiskTest`, `DuplicateProcessTest`, `StaleBootTest`, `SoleVoterTest`, `TwoVotersTest` | Stricter, or following the end of `trust` for a new group |
| `RandomizedGroupTest` | Stricter: it excuses no halt. Seed 169 now draws another schedule, and `TwoVotersTest` has an empty disk during a move. |
| `RecoveryTest` | Its new schedule still fails if `Tally` does not compare the answers with each other. |
| `LowSpaceLeadershipTest` | The old schedule now elects another node. The replica without space then repairs only once space is freed, as documented. The new schedule forces the case of the test's name. |
| `DiskHealthTest` | The same assertions; the old set-up passed too. |
| `LayoutGuardTest` | A cut is refused in files that Rivanne wrote. A last cell without quotes is deliberately read as it stands. |
| `SettlementFaultTest` | Only additions |
| `LostMajorityTest`, `IdleRecoveryTest` | Stricter. `LedgerRebuildTest` has the remaining refusal. |
| `ReopenTest` | The refusal of the first Logon after a second restore is now the defined behaviour. |
| Models | All 83 quick cases had their expected verdicts; the full ones were not run. No model checks any more that a handshake completes, and none has the echo of a boot ID. |
