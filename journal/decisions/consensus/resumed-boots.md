# A restart resumes its boot

**Problem.** With one replica down, killing and restarting a second stopped the venue until an operator ran `trust`. A restarted replica could not tell a current disk from a
restored one, and [no peer can tell it](unattended-recovery.md), since the dead replica may be the only other witness of its last acknowledgements.

**Decision.** (The file was [later replaced](../../bugs/storage/restorable-sync-record.md), because backups do reach it.) The evidence is kept where no backup reaches: a mapped file on tmpfs with the last synced batch. It costs one store for each batch. `boots.pml` has the step
as `resume_boot`, and finds two leaders in a term if it is taken on an old disk.

| Question | Options | Choice |
|---|---|---|
| Where is trust kept? | A bit for each group in the record; a flag in the hard state; the lineage ID in the hard state | The ID. A bit needs its own ordering against the log's writes. A flag is unsafe: a process starts on an old copy, writes a new record, and is killed before it has cleared the copy's flags. |
| How is the log identified? | The last batch's checksum; an ID in the log | The ID. A checksum needs two slots, since a batch can be durable before it is recorded, and two runs can end with equal batches. |
| The kernel's boot ID | Store it, or require tmpfs | Require tmpfs. The only way to keep an outdated record there is to restore the machine's memory, which restores the boot ID too. |
| The record's name | The directory's path, or the cluster and node | Cluster and node. A copy that starts on the same machine then ends the original's lineage at once. |
| Two processes on one machine | | A file lock. With one record, a disk and its complete copy would both resume the same boot. |
| A resumed boot meets a higher one | Exit, or repeat the handshake | Repeat it. The higher boot may be dead, as after a move to another machine and back. |

## What the design had left out

- **Trust had also meant "caught up".** A resumed replica can be minutes behind, and would have been `up` and a successor at once. The two are now separate, and only
  the first counts in quorums.
- **A leader does not probe a boot that it knows.** In an idle group, a resumed follower would never have learned its commit index, because it had no match to apply it to.
  A follower whose last entry has the leader's term now takes that as its match.
- **An [independent check](../../runs/break-resumed-boots-and-repeats.md#finds) found three gaps**: a sole voter, equal batch numbers in two copies, and restored clusters.

## Not built

A reboot beside a dead replica still waits. The leader could exclude a dead voter, so that either survivor can recover from the other. That trades one outage for
another: if the excluded replica was only cut off and a second one then fails, two running replicas wait, and `trust` cannot help. Its [model](unattended-recovery.md#option-3-the-leader-removes-the-dead-voter) confirms that.
