# Two processes of one node both completed quorums

**Found by.** Reading, in an independent test of the operator's tools (a model).

**Symptom.** A replaced machine ran beside its successor if it had a copy of `nodes/NAME`, or if its peers resolved the
successor's host name to it. One process acknowledged an entry, and the other then elected a leader without it.

**Cause.** A superseded boot that still ran could supersede its successor in turn, and was still trusted.

**Fix.** Replicas spread the superseded boot IDs, and never accept one again; see rule 7 of
[the recovery protocol](../../../docs/contributors/consensus.md#recovery-from-an-empty-or-old-disk). A retired process exits. Its restart is
an ordinary start from an old disk. The [peers' check](../deployment/successor-confirmed-by-peers.md) now runs at every start, so a copy
does not displace a successor that they reach.

**Tests.** `DuplicateProcessTest`: without the fix, the scripted cases lose a committed entry, and the randomized ones also
elect two leaders in a term. With it, 5,000 seeds of each of three group shapes pass. `SuccessorTest` has both outcomes on
real processes. They replace an expected failure which required a local function to refuse an exact copy of the files that it
must accept. The Spin models do not have the rule.

**Cost.** Raft protocol 5. Handshakes and votes grow by about 10 bytes for each restart, up to 64 for each node. A successor with a
host name or a translated address starts up to 4 s later while a peer is silent.

**Limit.** `trust` and `trust_restarted_disk` skip the handshake, and assert that there is no clone.

| Rejected | Why |
|---|---|
| Tie the `incarnation` file to an inode or a machine ID | A disk image copies both, and name resolution stays unchecked. |
| Ordered boot numbers | A dead boot that reached only one peer can have the higher number, and would stop a healthy process. |
