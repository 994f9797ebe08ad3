# Log entries without copies

## Problem

At 3M requests/s, a matching node allocated about 165 MB/s and paused for 7 to 15 ms every 5 to 8 s. A p99 of 10 ms
allows almost no pause. The log was in pages already, but each entry was also an array of its own: twice on the leader,
once when a follower decoded it, and once more when the follower applied it after it had left a cache of 32 entries.

## Options

| Option | Verdict |
|---|---|
| Pooled payload arrays with reference counts | Not built. The WAL's writer, two senders and the state machine would each have to release, and one early release is a wrong answer. |
| The WAL's writer reads the log's pages | Not built. Truncation and compaction would have to wait for that thread. |
| An entry borrows a page or a receive buffer for one call, and the WAL's appender encodes it at once | Chosen. No other thread ever sees a page. It costs one copy of 25 B a request on the loop, and saves two. |

Two callers keep a message and therefore copy it: Raft while its term is not durable, and a loop that forwards it to a
replica which has moved. Raft's tests overwrite each delivered message. A submission's buffer is reused only after its
completion. The buffer of a settled epoch's fills is reused only if neither an export nor a snapshot has taken it.

## Result

Allocation samples of one matching node in 6 s of `open` at 3M/s, one run each. The changes were not timed alone, but each
has its own row.

| Source | `c65f4d68` | `886f6c17` |
|---|---|---|
| A follower decodes an entry | 556 | 19 |
| An entry is read from a page | 315 | 56 |
| The leader encodes an entry | 609 | 0 |
| A sealed epoch's fills | 337 | 128 |
| The parts of an exported delta | 70 | 0 |
| WAL records, and the arrays of variable arguments in `MessageCodec` | 101 | 0 |
| New pages of the log | 245 | 226 |
| History's blocks and spans | about 670 | about 590 |
| All | 4,378 | 2,110 |

The goal of a fifth is missed. In the second run, the three matching nodes paused four times in 20 s, for 4, 11, 15 and 28 ms.
In the first they paused six times in 14 s, for 4 to 11 ms. Rarer pauses were thus longer.

The log's first pages doubled from 256 B, so each shard had 0.5 MB in pages that G1 copies. They now grow by a factor of 16,
which leaves 70 KB. That was not measured alone.

A third run, with that and other changes, had 1,982 samples and four pauses of 4 to 19 ms. It had 43 s of steal time, fell 1.5 s behind
and refused 100,547 requests; we did not find out why. One node's only pause in 39 s promoted 165 MB, of which we do not know the origin. The largest
sources of allocation were then history's blocks (336) and the leader's growing tables of requests in flight (431).

## Wrong guess

We expected to have to recycle the pages. They were recycled already, and a full page takes no space in the young generation.

## Left as it is

Raft's messages, lists and completions are about 400 of the remaining samples. They are garbage within a few milliseconds, so they add
nothing to a pause's length, and removing them would make every message a mutable holder.
