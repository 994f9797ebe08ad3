# The release check of 0.3.0

All runs were on one 32-vCPU machine, with the product code of `85fc03bd` unless a row names another commit. Only the bursts had it to themselves.

| Check | Result |
|---|---|
| Simulation | All 10,000 seeds from 1,100,001 passed. |
| `fault-test --seed 4101 --faults 40 --matching-nodes 4` | Passed, with 13 of the 14 kinds. Trading resumed within 11 s. |
| `fault-test --seed 304 --kinds partial_partition,kill_all --faults 8 --load-rate 100000` | Passed, with 9M audited fills. Trading resumed within 13 s. |
| `scripts/check-mutants` | All 42 were caught. An earlier run had [one survivor](../decisions/testing/changed-checks.md). |
| The testers' 80 scripts | 61 passed at a load average of up to 290. Sixteen failed there, two of them on a time limit and the others without a result, and passed when fewer ran at once. The [changed copies](../decisions/testing/changed-reproductions.md) of the other three passed. |
| Their controls, at `96cbb934` | 78 passed. One passed in a second run, and the other as its changed copy. |
| An independent recorder and checker (a model's), with binary, FIX, HTTP and Java clients | Three runs at `707119cd` passed. Of three at `85fc03bd`, one passed, and one showed [a known bug](../bugs/fix/fix-repeated-order-id-rejection.md) twice. The third had no violation, but its checker missed a planted wrong count of a mass cancel, which was not traced. |
| Clusters, backups and archives of earlier builds | An independent test (a model) opened them with `ca25d2fe`, whose stored formats are the final ones. It found [one bug](../bugs/matching/rejections-of-release-0.1.0.md). |

**A burst with faults.** `open` ran at 3,000,000 requests/s for 45 s, while a gateway, the ledger's leader and a matching node were killed and restarted. The cluster was
behind before the first fault. It achieved 2,340,000/s, refused 5.1M of 135M requests and left 0.9M unknown, and the slowest acknowledgement took 71 s. The load's
verification, `check` and the audit of 134M fills passed.

**A burst without faults.** One run at 2,400,000/s for 90 s refused nothing and was verified. Its acknowledgement p99 was 58 ms and its settlement p99 381 ms, with
237 s of steal, 29.5 cores and 43.9 GiB. That is within the range of [the earlier runs](cost-of-the-fixes.md), but one such run cannot show a small cost of the later fixes.
