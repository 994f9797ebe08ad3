# Code for old programs and old data

**Problem.** Some branches served only programs of earlier releases, and nothing marked the classes that only open earlier data.

| Code | Decision | Why |
|---|---|---|
| The Java client's check for a gateway without packed requests | Deleted | Only release 0.1.0 has such a gateway |
| Optional trailing fields in node status, keepalives and clock samples | Deleted | An upgrade is a full stop, and the preamble refuses another release |
| A gateway's answers to clients of schema version 0 | Kept | The protocol's page of release 0.3.0 promises them, and no user would gain from the break |
| The Java client's test of whether a snapshot has a trade count | Kept | The flag is part of the wire format. Without the test, a gateway of release 0.2.0 would cause false calls of `onTradeGap`, and no error. |
| The writer of cursors without a cluster ID | Kept | A stored cursor that names no cluster must stay so when it is stored again |
| Readers of old blocks, indexes and snapshots | Kept, as package-private `Legacy` classes | Stored data must open |

**Option that lost.** A `legacy` package in each module was the plan. But each of these readers is called by its package and uses that package's
internals: the old block codec uses `Event`, `EventFormat` and `InstrumentSlots`, and the index check uses `Extent` and `BlockSegment`. A move would
make those public and form a cycle between packages, which `ArchitectureTest` forbids. The name prefix finds the same classes, and the test keeps them private.

**Shared rules.** `LegacyRequestAdmission` first had its own copy of the refusals and of the answers to repeats, so that no later edit could change a replay.
Both copies stayed equal, and now are one in `Admission`, with three methods for what differs between versions. The stored clusters guard the replay.
The two legacy block decoders stay separate: they read different formats, and have only the order of their cases in common.
