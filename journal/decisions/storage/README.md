# Decisions: write-ahead log, corruption and full disks

- [The bytes of background writes](background-bytes.md)
- [Repairing corrupt files, and full disks](corruption-repair.md)
- [Lost snapshots, read errors and the simulated full disk](lost-snapshots-and-read-errors.md)
- [The shared write-ahead log](write-ahead-log.md)
