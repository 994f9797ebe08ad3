# A manual by reader

## Problem

The manual was 24 pages in one directory, with about 55,200 words beside the 3,300 of the performance page (`wc -w`). No page led a newcomer
through a task, and firms' pages listed the nodes' internal queues. Lists of options were written by hand, and the page on the gateway
gave the preamble's version as 8 when the code had 9. The target was 35,000 words.

## Options

| Option | Effect | Verdict |
|---|---|---|
| A directory for each reader, with a first task, and one list of terms | About 2,000 words more | Chosen. Each task was run on a cluster of four shards. |
| Move layouts, thresholds and corner cases into the Javadoc of their classes | Consensus fell from 4,058 to 2,334 words, the gateway from 2,901 to 1,869, and history from 2,729 to 1,502 | Chosen |
| Generate the command reference | 4,700 generated words replace about 450 written ones | Chosen. It is complete, and a test fails when it is stale. |
| Move the corner cases of FIX, the wire format and the runbook into Javadoc too | These three pages have 11,900 words | Only the gateway's and the nodes' own mechanics moved. The release archive has no sources, so a firm or an operator could not read the rest. |
| Compress the sentences | Not tried | Earlier cuts did that, and left text that a newcomer cannot read. |

The reference prints an option once if three or more commands have it with the same text. Its renderer is test code, because the product has no use for it.

## Result

The written pages have about 49,900 words, without the performance page and the reference, so the target is missed. The wrong guess was that much of the
manual is repetition. Very little was: nearly every sentence states a rule or a limit that holds. Reaching 35,000 words needs fewer rules, above all for FIX
repeats and for client order IDs across days.

The contributor's task disables the post-only check. `MatchingRulesTest` and `ShardStatePropertiesTest` fail then, but three seeds of the simulation
pass, so the task does not claim that the simulation checks this rule.
