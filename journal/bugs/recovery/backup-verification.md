# A backup could destroy the previous one and exit with 0

**Found.** By an independent test of backup and recovery (a model). `backup` deleted all keys of the backup if
`credentials/` was a symbolic link, overwrote another cluster in `DIRECTORY/cluster`, and replaced the backup of
another restore or of the previous release. It failed for good on a damaged snapshot or manifest, and left an
unrestorable backup on a binary credential file. `restore` accepted a flipped bit in the configuration.

**Cause.** The configuration was copied as text after the commit, in place and without checksums. The manifest
named only the cluster, and a backup was recognized by a file that every cluster directory has.

**Fix.** The configuration is staged, read back and validated before the commit, and the manifest has its
digests. The manifest also names the restore, the history, the release and the rounds of recovery, and the
settled epoch may not fall. A copy of the manifest keeps those checks possible during a repair.

**Tests.** `BackupTest`, `RestoreIdentityTest`, and `StoredBackupTest` on backups of releases 0.1.0 and 0.2.0.

**Cost.** Manifest version 2. The first backup after an upgrade needs a new directory. Older backups have no
digests, so `restore` can only parse their configuration and check their keys against the certificates.
