# A burst on separate machines was 19 times slower than its limit

- **Found by:** the [runs on separate machines](../../runs/separate-machines.md) (a model).
- **How it showed:** `open` at 3M/s over 40,000 connections had a median of 134 ms and a p99 of 3 s, on machines that were 35 to 47% idle.
- **Cause:** every connection waited a fixed round of 64 round trips in each direction, and sessions stayed on a slow gateway for as long as it answered.
- **Fix:** [turns that follow the path and the connection](../../decisions/performance/adaptive-turns.md), and [sessions that leave a slow gateway](../../decisions/gateway/slow-gateways.md). Both list the wrong guesses and the costs.
- **Tests:** `FlushSchedulerTest`, `SlowGatewayTest` and `SlowNodeTest`, which fail without the order by rate and without the move.
- **Still open:** the median fell from 88 to 53-59 ms, but the p99 is 0.3 to 0.5 s, and [over twice the skeleton's](../../runs/write-turns.md#against-the-skeleton). Only separate machines show that, so it has no test.
