# A data directory without its identity file

- **Found by** a code review (a model).
- **Symptom.** A node adopted another node's log and snapshots if the file `identity` was missing or corrupt.
- **Cause.** That file was the only record of the owner, and an unreadable one was overwritten.
- **Fix.** The log names its owner too. If neither record exists, a directory with a log or an intact snapshot is refused. The file is now replaced atomically.
- **Test.** `DataDirectoryOwnerTest`.
- **Cost.** A node that loses both records, but keeps a snapshot, needed an operator until [a later fix](corrupt-identity-and-log.md).
