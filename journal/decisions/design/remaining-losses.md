# The losses that remain

**Problem.** The manual lists ways to lose an acknowledged order, or to get a result that does not last. For each, this asks whether any protocol could prevent it.
The arguments are by reasoning; only the diverged leader has a test.

The first four share one argument. Two runs give every running process the same disk, memory and messages. In one, nothing was acknowledged after the disk's state, and the group must continue.
In the other, something was. No rule can wait in only the second.

| Case | The two runs | Verdict |
|---|---|---|
| `trust` of a disk that is in fact old | The dead replica was the only other witness of the later entries. | No fix. The default waits; `trust` is the operator's assertion. |
| A machine's memory restored with its disk | The restored process equals one that was paused for that time, and a pause must be tolerated. | No fix inside the guest. A hypervisor's generation ID would tell, but Linux gives a process no way to read it before each message. |
| Two of three disks are old | They are a majority that has heard of nothing later, as when the third was the one that lagged. | No fix with three replicas. An old disk on a running machine, or of [another restore](../../bugs/recovery/data-directory-of-another-restore.md), is detected. |
| `recover --accept-data-loss` | The entries were only on the lost disks. | No fix: no copy exists. |
| `recover` refuses when settled fills or epochs are on no surviving disk | | Continuing would revise a settled epoch. A restore is the only source of those fills. |
| Unread damage to two write-ahead logs | An entry on those two alone has no intact copy. | The group halts and loses nothing silently. Damage to a last batch equals an old disk, and is treated as one. |
| A payload that imitates a header in a log of release 0.2.0 or earlier | That format stores nothing that tells a header from a payload. | No fix for data that is already written. The log is set aside and not deleted, at one start only. |

## A leader whose state has diverged

Bad memory or another build is outside the crash faults of the design, but a fix exists: answer only once a follower has applied the entry and reported the same digest. It is not in the product.
Followers apply in batches every 100 ms, and leaders go first on each loop. Every acknowledgement would wait for a second round trip and a second application, on a path whose p99 already
misses its target.

Commit `17b2fb2d` has a prototype: a leader announces every commit, a follower applies it at once and sends its digest, and the leader applies no further than that. It alternates with the present rule every 10 s.
These are from `load open` on 3 shards and one gateway, with all nine nodes on 3 CPUs of a machine whose load average was 66 to 157. Each cell is the median of an interval's p50 acknowledgements in ms, without and then with the prototype.

| Rate | Pair 1 | Pair 2 | Pair 3 | Pair 4 | Pair 5 |
|---|---|---|---|---|---|
| 8,000/s | 29, 100 | 26, 20 | 35, 74 | 86, 151 | 83, 135 |
| 4,000/s | 36, 45 | 253, 181 | 89, 127 | 54, 97 | 48, 60 |

It was slower in 8 of 10 pairs, by a median factor of 1.5, so the next commit removes it. The noise is large: waits for a CPU dominate these times, and the matching nodes' CPU time showed no difference. No quiet or full-size run was made.
The prototype is also no complete fix, and was not run against a diverged leader. It compares only the digest of the reported entry, and a mismatch ends the leader although the follower may be the one that is wrong.

Settlement does wait for a majority, so such a leader's fills never settle, and it halts within an exchange of digests. `MixedBuildsTest.shouldHaltALeaderWhoseStateDiverges` shows the halt.
`shouldGiveNoResultOfALeaderWhoseStateDiverges` is expected to fail. A subscriber of that leader also gets other reports than its successor has.
