# Two builds of cluster version 4 accepted each other

Found by reading the fixes (a model). `b517ea05` was on main with cluster version 4. Later fixes added entry types and flags
to that version. A node of `b517ea05` could join the newer nodes, or open their data, and would have ignored the flags: it
would have given other results for the same entries. An independent test of upgrades (a model) then showed the loss of an accepted
order on real processes: the older followers took any flag for a full disk.

**Fix.** The node protocol has version 6 and the file `identity` version 4, so the two builds refuse each other, and the
upgrade is a full stop like any other. A backup's manifest has version 3. Before that, `backup` replaced a backup of
`b517ea05`, whose `restore` then reported success for nodes that could not start. Such a backup now counts as another
release's: `restore` reads it, and `backup` leaves it alone. Archives keep their version, because their formats and the
code that reads them have not changed.

`ddc2b944` was on main too, and was followed by entry type 17, batch flag 128 and shard snapshot version 7. Each of the three
numbers therefore rose once more, to 7, 5 and 4, and `stored-clusters/0.3.0-ddc2b944` holds what that build wrote.
After `ca25d2fe`, [the Raft messages changed](../consensus/forgotten-process.md), so the preamble has version 8. No stored format changed.

**Tests.** `DataDirectoryVersionTest` with versions 3 and 4, and `BackupTest` with manifests of versions 2 and 3.
`stored-clusters/cluster-version-4` was written by `b517ea05`, and
`StoredClusterTest` requires its recorded answers. The script that writes it had stopped at the first `unknown` row.

**Cost.** None beyond the full stop.
