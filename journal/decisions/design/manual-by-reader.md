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

## A second reduction

New features brought the manual to 62,400 words, with the reference and the performance page. This pass asked of each paragraph whether its reader needs it for a task.

| Change | Words before and after |
|---|---|
| Contributors' pages keep the overview. Rules, thresholds and internal limits go to each package's `package-info.java`, or are deleted where a class had them already. | 12,400, 7,400 |
| The bit fields, packed layouts and corner cases of the binary protocol go to comments of the schema, which the release archive has. One page lists the reasons, which two pages had. | Protocol and matching: 6,800, 4,800 with the new page |
| The Java client's corner cases go to its Javadoc, which is published, and the HTTP page leaves the minor routes to `openapi.yaml` | 2,600, 2,200 |
| Operators' pages keep what to do and what they see. The nodes' mechanics go to Javadoc, and the workload settings to `open.toml`, which the archive now has. | 20,000, 17,600 |

The manual then had about 52,500 words, and the target is still missed. Most of the 10,000 words were moved, not deleted. Two further cuts were rejected.
The rules of FIX, the limits and the runbook have no owner that a firm or an operator can read without the sources. And the generated reference repeats `--help` on purpose.

## The first tasks

The contributor's task disables the post-only check. `MatchingRulesTest` and `ShardStatePropertiesTest` fail then, but three seeds of the simulation
pass, so the task does not claim that the simulation checks this rule.
