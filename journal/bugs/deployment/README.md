# Bugs: topology, credentials, versions and node processes

- [A repeated `add-node` ignored its options](add-node-ignored-options.md)
- [A topology command removed an appended gateway](appended-gateway-removed.md)
- [A blocked standard error, and a stopped warm-up](blocked-standard-error.md)
- [`bundle` wrote the address of a replaced machine](bundle-after-a-missed-replacement.md)
- [A refused replacement started a second process](conflicting-replacements.md)
- [The operator's certificate expired unnoticed, and `status` then reported an outage](expired-operator-certificate.md)
- [Two builds of cluster version 4 accepted each other](first-builds-of-version-4.md)
- [The first `up` left proxied nodes unformatted for good](format-of-proxied-nodes.md)
- [A stopping node lost its last log line](last-line-at-exit.md)
- [The layout recorded an instrument that no shard had](layout-with-an-appended-instrument.md)
- [A leader that could not write `cluster.toml` blocked its shards' moves](leader-with-an-unwritable-revision.md)
- [A directory never learned of a replacement](missed-replacement-and-revision.md)
- [Owners, links and mounts](owners-links-and-mounts.md)
- [A reissued name read another firm's checkpoints](reissued-credential-names.md)
- [`renew` skipped nodes that another directory had added](renewal-of-added-nodes.md)
- [A replaced machine restarted as its own successor](replaced-machine-as-its-successor.md)
- [A revoked token could trade after `revoke`](revocation-fence.md)
- [The repeat of an interrupted `drain` gave one zone a majority](second-move-of-a-shard.md)
- [A node's start overlapped a topology change](start-during-a-topology-change.md)
- [`replace` started a remote successor on the operator's machine](successor-behind-a-proxy.md)
- [A local file decided which process was a node's successor](successor-confirmed-by-peers.md)
- [A topology command from an outdated directory removed a node](unpublished-revisions.md)
- [`up NODE` timed out for a shard's only replica](up-of-a-sole-replica.md)
- [`up NODE` on another machine started a second process and reported success](up-on-another-machine.md)
- [Each rack of an earlier cluster counted as a zone](zone-labels-with-a-rack.md)
- [The heaps of `up` grew inside pauses of 3 s](heap-growth-in-a-pause.md)
- [`restore` wrote every private key to every machine](keys-of-a-restore.md)
- [A client accepted any node's certificate as a gateway's](gateway-certificates.md)
- [A name counted as local only by its first address](later-local-address.md)
- [192 idle matching nodes saturated 32 CPUs](idle-nodes-saturated-cpus.md)
- [A lower `-Xmx` conflicted with the initial heap of `up`](initial-heap-above-the-maximum.md)
- [Two wrong clocks of 20 gave a false time](clocks-before-the-first-relay.md)
