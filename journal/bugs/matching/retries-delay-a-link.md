# One firm's old retries delay the other firms of its gateway link

**Found.** By reading the journal (a model). A request that waits for a search holds the later ones of its link for that shard.

**Measured.** One shard, one gateway with one loop, and 1.5 million orders of a single-firm credential with random IDs. That credential
kept 8,000 requests pending for 8 s, while another sent one order at a time. The machine's load average was about 120 on 32 CPUs.

| Flood | The other firm's p50, two runs | p99 | Maximum |
|---|---|---|---|
| None | 3.5, 2.2 ms | 19, 14 ms | 34, 28 ms |
| New orders | 3.8, 3.2 ms | 43, 19 ms | 79, 26 ms |
| Retries of any age | 31, 3.8 ms | 116, 74 ms | 787, 97 ms |
| Cancels of ended orders | 3.3, 3.4 ms | 38, 16 ms | 158, 28 ms |

The other firm was never refused. The credential's window bounds the searches ahead of a request.

**Fix.** A search now [holds only its own stream](../../decisions/matching/held-streams.md).
