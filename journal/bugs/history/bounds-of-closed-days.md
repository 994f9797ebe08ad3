# Each day close copied every firm's highest ID

**Found by.** An independent test of the order path at its limits (a model).

**Symptom.** 40,000 firms each sent one order with a text ID to each of 64 shards. By the fourth close without any further order, two of three matching nodes with 1 GiB
had exited with `OutOfMemoryError`.

**Cause.** Each close stored the whole table of highest IDs, a second one after a mass cancel of all instruments, and a copy of the transact times. Each snapshot repeated all of them.
A lookup decoded a day's table into a further 4 MB, which stayed. No estimate counted any of this.

**Fix.** `PagedRows` holds these bounds in copy-on-write pages of 32 firms, and lookups read the pages in place. A day takes heap only for the pages that changed, and a snapshot
lists only the changed rows. A full table is a valid list of changes, so one reader serves the earlier snapshots too. The history's state version rose to 5, because an earlier
release would read a list of changes as a full table. The [heap budget](../matching/one-heap-budget.md) counts the pages.

**Options that lost.**

- Skipping only a close without any change: one order a day would still cost a whole table.
- Encoded differences for each row: the smallest, but a lookup needs a decoded table again, and an archiving then allocates those of all shards at once.

**Tests.** `ClosedDayBoundsTest`, which also compares every day's answers with full copies, in both formats. `HeapEstimateTest`.

**Cost.** A numeric bound takes 8 bytes in place of about 5, and a text takes the length of the longest in its page. A page is copied once after each snapshot, when a firm's transact time rises.
A day on which every firm trades still adds a whole table, until it is archived.
