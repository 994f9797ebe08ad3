# One credential could take all checkpoint slots and storage

**Found** by a code review (a model) and an independent test of the gateway (a model). While a read-only credential
read one value repeatedly, up to 69 of 75 swaps of another firm got no answer. Sixteen credentials could fill a
shard's table for good.

**Cause.** Swaps had no window, and neither the leader's slots nor the table had a share, a byte limit or deletion.

**Fix.** A gateway gives each credential a window and a byte rate. The leader shares its slots, and slows swaps
while disk space is low; refusing them would block the FIX Logons of firms that must cancel. From cluster version
4, the table has a byte limit and a reserve for each credential, and reclaims the space of revoked ones.
[Limits](../../../docs/firms/limits.md) has the values.

**Tests.** `FloodIsolationTest` and `CheckpointTableTest`; the leader's two limits have none. **Cost.** A shard
stores 64 MiB of values and the reserves, instead of 256 MiB.
