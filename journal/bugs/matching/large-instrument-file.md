# A shard with over 1 MiB of instruments could not start

- **Found by** an independent test (a model).
- **Symptom.** `init` accepted 65,534 symbols of 31 characters on 2 shards, and `up` failed with `payload length 1204138 is outside 1..1048576`.
- **Cause.** A shard's configuration is one log entry, and the limit of an entry was below the largest valid list.
- **Fix.** An entry may have 6 MiB. The largest list, 65,534 symbols of 64 characters on one shard, takes under 5 MiB. Splitting it would have needed a partly configured state in the log and the snapshots. Operator commands keep their limit of 1 MiB.
- **Test.** `MatchingRoleTest.shouldProposeALargeConfigurationWithinTheEntryLimit`, with that largest list. A real cluster with 65,534 symbols of 64 characters on one shard started, traded and refilled an emptied node.
- **Cost.** None for other entries. No format changes.
