# Runs

## Checks and comparisons of releases

- [Attempts to break the rules for boots, formats, files and recovery](break-boots-and-upgrade.md)
- [Attempts to break drafts, the filter of unused IDs and exchanges of voters](break-drafts-and-id-filters.md)
- [Attempts to break resumed boots, FIX repeats and cursors](break-resumed-boots-and-repeats.md)
- [The burst after the first speed work of 0.4.0](burst-of-0.4.0-first-steps.md)
- [The check of the new rules for repeats, rejections and grace periods](check-of-the-new-order-rules.md)
- [The changed checks since 0.3.0](changed-checks-since-0.3.0.md)
- [The changed checks since 0.4.0](changed-checks-since-0.4.0.md)
- [What the fixes of 0.3.0 cost](cost-of-the-fixes.md)
- [Faults on eleven machines](faults-on-machines.md)
- [The operator's commands at the limits, on separate machines](limits-on-machines.md)
- [What the features cost in a burst](feature-costs.md)
- [The heap estimate over an hour](heap-soak-of-0.5.0.md)
- [The check of the rewritten order path](order-path-check.md)
- [The release check of 0.3.0](release-check.md)
- [The release check of 0.4.0](release-check-0.4.0.md)

## The order path

- [After its stages were reworked](order-path-stages.md)
- [After drafts and the fixes for overload](order-path-drafts.md)
- [Where the time goes with retries and random IDs](retries-time.md)
- [Where the time goes on one machine](where-the-time-goes.md)
- [A zone's loss and return at 3M/s on one machine](zone-loss-and-return.md)
- [New requests with unordered IDs at 3M/s](unordered-ids.md)
- [On separate machines](separate-machines.md)
- [Turns to write on separate machines](write-turns.md)
- [The figures that release 0.4.0 replaced](figures-before-0.4.0.md)

## Earlier measurements

Measurements of commits up to release 0.1.0, with the worse runs.

- [Bursts, costs and reads on one machine](performance.md)
- [The burst with the first polling loops](first-polling-loops.md), after release 0.1.0
- [Scaling on separate machines](scaling.md)
- [Comparison with Raft libraries](peers.md)
- [The one-hour soak](soak.md)
- [Component benchmarks](component-benchmarks.md)
- [Fault tests and simulation](fault-tests.md)
- [Costs of operations](operations.md)
- [`open` and `news` against release 0.4.0](bursts-against-0.4.0.md)
