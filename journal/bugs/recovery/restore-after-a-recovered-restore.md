# A restore reused the IDs of an earlier restore that was recovered

- **Found by** a review of the fix for [two restores](restore-identity.md) (a model).
- **Symptom.** A restore about 6 days after an earlier restore of the same backup, which had since been recovered, gave out that one's order IDs and ExecIDs.
- **Cause.** A restore continues at a sequence that rises by 2^17 each second. A recovery skips 2^36, which put the shard 2^19 s ahead of that clock.
- **Fix.** The first recovery of a restored shard also skips 2^47, into the upper half of the sequences. A restore of a backup from there follows the clock in that half. A flag of the `SKIP_SEQUENCES` entry selects the rule, so older entries replay as before.
- **Tests.** `SequenceGapsTest`, and `IdleRecoveryTest` for a whole cluster. On real processes, `backup`, `restore`, `recover`, `load`, `audit`, `day close` and `day archive` passed in that order.
- **Cost.** Such a shard's order IDs exceed 2^53, so the command line's JSON prints them as strings. From about 2052 there is no room, and a recovery skips only 2^36.

## What it left open

The same distance remains within the upper half: if the earlier restore was recovered twice and the later one once, or
if the backup itself is of a recovered restore. See [further recoveries](further-recoveries-of-a-restore.md).

| Option, rejected by reasoning | Why |
|---|---|
| A recovery continues at the clock's sequence | It removes the case. But a shard can assign far more than 2^17 sequences a second, so the lost replicas may have passed the clock. One restore and one recovery could then reuse IDs, which they now cannot, whatever the clocks say. |
| A smaller gap | It must still exceed what the lost replicas assigned. The collision only comes sooner, when a second restore is more likely. |
| A faster clock | At 2^36 sequences an hour, 48 bits last 171 days. |
| A range for each number of recoveries | Each needs the clock's whole span. Four would last 17 years. |
