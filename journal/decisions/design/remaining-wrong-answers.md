# The wrong answers that remain

**Problem.** For each of these known issues, this asks whether any rule could end it. The arguments are by reasoning. Most show two runs that give the venue the same input and need different answers.

| Case | Argument | Verdict |
|---|---|---|
| Most clocks are ahead at a start | The nodes read the same clocks as after a real outage of that length, where they must stamp that time. Once a report has it, each later time is either false or lower. | No fix. [The second jump](../../bugs/trading-day/second-clock-jump.md) has its own pair of runs. |
| A file is cut in its last cell | `ACME,0.2` without a line ending is both a cut of `ACME,0.25` and a complete file, which must load. `LayoutGuardTest` has these same bytes as a passing test and as an expected failure. | No fix. Files that Rivanne writes [show the cut](../../bugs/command-line/truncated-rows.md). |
| Outdated time zone rules | A node with version 2026a reads the same whether or not a later version has moved its zone. The rules' age does not tell: one year can have several versions, and most change no given zone. | No fix. The system's own database ages too: the test machine had 2025b beside the JDK's 2026a. A fixed offset in the schedule depends on neither. |
| Two restores share order IDs | Two restores of one backup with equal clock readings have equal inputs, and the first may have left nothing that the second can read. Any deterministic rule gives both the same IDs. | No exact fix. |
| A bust leaves a net exposure above its limit | See [limits at the auction's price](../../bugs/matching/limits-at-the-auction-price.md#a-bust). | No fix while any fill can be busted. |
| No `closed_at` for a close that `recover` repeated | Only the lost replicas had that time. The cell is empty, not false. | A fix exists and is not built. |

**A random start after a restore** would not depend on clocks. Two restores with 10^10 events each would then overlap with a probability of 7 in 100,000, in 2^48 sequences. The clock gives 0 if it is right,
and a wrong one collides only if it falls into the 11 hours that such a history spans. So the clock stays.

**The time of a close** would have to travel in each cut, each shard's seal entry, its history's list of days and its position for a recovery. That changes three stored or logged formats and helps no stored day.
A shard's own time at the close is another value than the operator's request, and an archive that has the true one would then no longer match.
