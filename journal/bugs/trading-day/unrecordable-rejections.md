# A final rejection became `unknown` after an archiving

A request without a named day is rejected because today has its ID. Once yesterday is archived, an equal request may
be that rejection's retry or the retry of one that yesterday executed. Only a record of each rejection tells them apart, and the table
held 256 for a firm. Answers outside the log, on a full disk, recorded nothing.

| Option | Result |
|---|---|
| An unbounded table of fingerprints | A flood of duplicates fills the heap of every replica. |
| The records in the history, under a derived key | Unbounded on disk, but a second search and a new event for a case that needs 256 conflicts in a day. |
| `trading_day_required` for every rejection beyond the table | Also hits firms with rising IDs, whose rejections were never at risk. |
| The same, only for an ID that is not above every earlier day's | Chosen. A new request under such an ID gets that answer after the archiving anyway. |

So the answer before an archiving is the answer after it. Rising IDs no longer use the table, and a rejection that needs a record goes through the log.
Release 0.1.0 stored neither the rejections nor the highest IDs, so its rejections still need a named day.
