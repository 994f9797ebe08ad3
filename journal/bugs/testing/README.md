# Bugs: simulation, fault tests and the load generator

- [`load` failed once a day was archived](load-after-an-archive.md)
- [The progress checks covered one new order](progress-of-pending-requests.md)
- [`RecoveryDuringMoveTest` read the status during a handover](status-during-a-handover.md)
- [Two system tests acted before a node had read its disk](tests-that-outran-a-start.md)
- [Two stalls and one exit remain unexplained](unexplained-stalls-and-exit.md)
- [A subscriber seemed to miss a fill in `CreditFaultTest`](credit-fault-test-missed-a-fill.md)
- [The range check ignored busts in the closing price](closing-price-after-busts.md)
- [`load` paused for seconds when one session's reports were late](load-pauses-for-late-reports.md)
