# `status` in an outdated directory reported a healthy shard as lost

**Found by.** An independent test of the fixes to recovery (a model).

**Symptom.** An operator's directory had missed `add-node` and `move` of two replicas, and no ledger node was reachable.
`status` said that the shard had lost its data, and advised `recover`.

**Cause.** A voter that the configuration lacked [counted as removed](../recovery/recovery-after-a-missed-move.md), although it could
have been added later. Its ID does not tell, because the node with the highest ID can be removed too.

**Fix.** Each replica reports the revision that its membership follows. If that is later than the directory's and has
unknown voters, the group does not count as lost, and `status` says that the directory lacks nodes.

The same test noticed by reading that `recover` did not wait for a started node outside the survivor's membership that
stores the group but gave no answer for it. A node is in that state while it creates or deletes the replica, so no loss was
shown. `recover` now waits for it, as it does for a member.

**Tests.** `ClusterStatusTest.shouldNotCountVotersOfALaterRevisionAsLost`, `shouldCountRemovedVotersAsLostEvenIfTheyHadTheHighestIds`
and `shouldCountANonMemberThatStoresTheGroupWithoutAnsweringAsUnresponsive`.

**Cost.** One number for each replica in a status response.
