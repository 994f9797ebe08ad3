# Clients could compute collisions in the ID index

**Found by.** Code review (a model).

**Symptom.** The review built 1,000,447 IDs with one hash, and 262,144 skewed entries that took 7.5 s to sort. It was
not run against a cluster.

**Cause.** The seed came from the cluster ID, which every certificate shows, and the hash is invertible. The insertion
sort assumed uniform buckets.

**Fix.** The entry that starts cluster version 4 carries 128 bits from `SecureRandom`, the key of SipHash-1-3. Stored
entries stay as they are: lookups try both hashes while blocks from before the key are retained. The sort falls back to
`Arrays.sort` after 8 moves for each entry.

**Tests.** `MatchingRoleTest.shouldProposeARandomHashKeyWithTheVersion` and `EntrySorterTest` failed before the fix.
`KeyHasherTest` compares the hash with CPython's, and `ClusterVersionTest` covers the transition.

**Cost.** A new entry type, the key in snapshots, and a slower hash for each request, which was not measured.
