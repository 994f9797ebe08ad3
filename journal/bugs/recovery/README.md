# Bugs: backup, restore and forced recovery

- [A recovered shard silently lacked added firms and instruments](additions-after-a-recovery.md)
- [`backup` failed while a whole shard moved](backup-during-a-move.md)
- [A backup could destroy the previous one and exit with 0](backup-verification.md)
- [Backups blocked each other, and waited forever on a full disk](concurrent-backups.md)
- [A data directory of another restore joined the cluster](data-directory-of-another-restore.md)
- [`recover` timed out on a survivor that saved space](dry-run-behind-a-postponed-download.md)
- [Shards ignored every cut after a stopped recovery of the ledger](fence-of-a-stopped-recovery.md)
- [Restores 6 days apart shared IDs after further recoveries](further-recoveries-of-a-restore.md)
- [`recover` refused a ledger that lacked fills](ledger-rebuild.md)
- [`recover` refused a ledger that had missed a day close](ledger-recovery-across-a-day-close.md)
- [An operator's bundle from before a restored machine's first start never connected](operator-bundle-after-a-restore.md)
- [A refused `trust` still took effect](partial-trust.md)
- [`recover` refused where no fill was missing](recovery-across-empty-epochs.md)
- [`recover` did not help a survivor that had missed a move](recovery-after-a-missed-move.md)
- [A forced recovery moved a shard's day close](recovery-during-a-day-close.md)
- [`recover` did not help a shard that was moving](recovery-during-a-move.md)
- [A restore reused the IDs of an earlier restore that was recovered](restore-after-a-recovered-restore.md)
- [A restore reached the IDs of a lost recovery too early](restore-below-a-lost-recovery.md)
- [`restore` wrote to the backup](restore-from-read-only-media.md)
- [Two restores were indistinguishable](restore-identity.md)
- [Restores of two backups shared IDs after one recovery between them](restores-of-two-backups.md)
- [Restores shared order IDs after recoveries](sequence-clock.md)
- [`recover` called a starting node down](recover-during-a-start.md)
- [`recover` waited for a step that could no longer complete](outdated-recovery-plans.md)
- [`status` blamed the network for an unfinished recovery](status-during-a-rebuild.md)
