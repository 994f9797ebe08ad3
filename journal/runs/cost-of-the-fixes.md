# What the fixes of 0.3.0 cost

**Speed.** `scripts/measure-burst open --rate 2400000` ran three times each on `0979fb3c` and `f1cefb88`, in turn, on a 32-vCPU machine
that ran nothing else. [Performance](../../docs/performance.md#results) has the runs.

| Median of three | 0.2.0 | 0.3.0 |
|---|---|---|
| Acknowledgement p99 | 15.7 ms (11.5 to 22.0) | 16.5 ms (15.2 to 170) |
| Settlement p99 | 181 ms (164 to 189) | 264 ms (253 to 594) |
| Cores | 29.0 | 29.4 |
| Bytes written for a request | 171 | 175 |
| Peak memory | 43.7 GiB | 43.8 GiB |

The acknowledgement's difference is within the runs' spread, which follows the steal time. The run with 170 ms had the most of it, 194 s.
Settlement takes about 80 ms longer, as [settling on a majority](../bugs/settlement/settlement-on-a-majority.md) predicted, and now misses its limit of 250 ms.
No fix was measured alone, and no other rate or flow was run.

**Availability.** Settlement needs two replicas of each shard that apply their log. `revoke` needs every shard's leader. The rejection of an
unlisted name needs shard 0. `recover` needs the shard's joining and configured nodes.

**Formats.** The upgrade is a full stop, and has no way back except a backup. The write-ahead log, the file `identity`, snapshots, backups and
FIX session states have new versions. The [changelog](../../CHANGELOG.md) has the steps for clients.
