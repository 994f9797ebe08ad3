# Owners, links and mounts

**Symptoms.** `renew` as root replaced another user's keys with files of root. `firm add` replaced a linked `cluster.toml`. `backup` and `restore`
refused a new ext4 mount. `up` on `ramfs` waited until its timeout, because `statfs` reports 0 free blocks of 0.

**Rules.** `DurableFiles.writeFile` replaces the target of a link with a copy that has its attributes. `FileCreation` gives what root creates to the owner of the
directory. `FileStatus` decides what is empty, and how much space is free.

| Option | Why it lost |
|---|---|
| Root switches to the directory's owner | It could then not reach a backup that only root can read, and `credentials/` can have another owner than the cluster |
| Write in place | Keeps everything, but is not atomic |
| Follow every link | The nodes' user could make root's `renew` overwrite any file |
| Inherit the owner of any parent | `backup /home/alice/new` would give the authority's key to that user |
| Refuse `ramfs` | `tmpfs` is as volatile and works, and FUSE file systems can also have no size |

**Wrong guess.** "Only directories inside" was first also the test before a cluster's creation. `ClusterConfigurationTest` refuses `nodes/NAME/data` without
`cluster.toml`, which can be an unmounted disk, so there only `lost+found` is ignored.

**Host names.** `Dialer` used the first address. Trying them in turn would cost 2 s for each silent one, more than the timeout of a status request, so
`SocketConnector` overlaps its attempts after 250 ms.

**Tests.** `FileAccessTest`, `FileStatusTest`, `BackupTest`, `DialerTest`.
