# Bugs: Raft, membership and replica hosting

- [Two processes of one node could both exit](both-processes-exit.md)
- [Two voters waited for a deleted learner](deleted-learner.md)
- [A single process exited as a duplicate after a crash loop and `trust`](false-retirement.md)
- [A forgotten process voted with peers that knew no boot of its node](forgotten-process.md)
- [Peers that restarted together forgot a retired process](forgotten-retirement.md)
- [A disk from when a shard had one replica elected itself](old-disk-of-a-sole-voter.md)
- [A learner was promoted while its disk still said damaged](promotion-before-a-durable-repair.md)
- [A slow sync of a membership ended every term](slow-membership-sync.md)
- [A sole voter waited for a dead node that never held its shard](sole-voter-awaits-an-unrelated-node.md)
- [Two processes of one node both completed quorums](two-processes-of-one-node.md)
- [Two voters and an old disk](two-voters.md)
- [A dead boot without a reservation superseded the only process](unreserved-boot.md)
- [A wiped voter was `up` without its shard](voter-without-replica.md)
- [A deposed leader answered a read under its successor's term](read-after-its-term.md)
- [Leaders moved in a circle while a shared disk was saturated](leaders-leave-a-shared-disk.md)
- [A superseded process ended the one that had replaced it](superseded-process-won.md)
