# The burst after the first speed work of 0.4.0

[Performance](../../docs/performance.md#results) has the comparison with 0.3.0. The steal was higher for 0.3.0 in each pair of the 90 s runs, so they overstate the gain.
Small builds ran beside three of the six 30 s runs.

The bytes fell from about 170 to 110, and late cancels no longer need a search. **The CPU time of a request did not fall measurably.** So the likely reason why the
burst no longer collapses is the end of that feedback and of the disk's queue, but neither was run alone.

## Settings that gained nothing

Three settings took turns every 3 s within three runs of `open` for 45 s. The table has the range of single seconds' medians, in ms.

| Rate; steal | Two entries in flight, followers every 30 ms | One entry in flight | Followers every 100 ms |
|---|---|---|---|
| 3M/s; 165 s | 8.4 to 10.5 | 10.1 to 12.9 | 9.3 to 11.5 |
| 3M/s; 9 s | 6.5 to 8.2 | 6.9 to 10.3 | 6.3 to 7.7 |
| 2.4M/s; 3 s | 5.1 to 5.6 | 5.6 to 6.9 | 5.2 to 8.0 |

I expected larger entries to save enough CPU time to lower the latency at the peak. They raised it.

## The tail on a quiet machine

One run of 40 s at 3M/s had a p99 of 10.6 ms, and of 6 to 9 ms in most seconds. Each matching node paused for a collection of 5 to 13 ms about every 6 to 13 s.
One second had a p99 of 65 ms without a pause, a move or a transfer in the logs, and is unexplained.
