# Decisions: Raft, membership and replica hosting

- [Pacing a leader whose follower is behind](catch-up-pacing.md)
- [Recovery from an empty or old disk](disk-loss-recovery.md)
- [The gap after a silent failure](failover-at-peak.md)
- [A lagging follower no longer slows its leader](lagging-followers.md)
- [Membership changes that survive old disks](membership-changes.md)
- [Ordered boots, and a formatted disk that counts as empty](ordered-boots.md)
- [Partitions that leave a connected majority](partitions.md)
- [Shape of the Raft core](raft-core.md)
- [Hosting Raft groups: log in memory, snapshots by file suffix](replica-hosting.md)
- [A restart resumes its boot](resumed-boots.md)
- [Leadership leaves a slow node](slow-nodes.md)
- [Recovery while a replica is down](unattended-recovery.md)
- [A restart at the peak](restart-at-peak.md)
- [A return takes only spare capacity](spare-capacity.md)
