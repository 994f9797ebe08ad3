# A schedule ran on outdated time zone rules unnoticed

**Found by** an independent test of reports and schedules (a model).

**How it showed.** With a JDK whose rules were of version 2026a, a session in `America/Vancouver` was planned an hour late. `schedule set` printed only the local time, which looked right.

**Cause.** The rules come from the JDK of the ledger's leader, and nothing named them. Commands and gateways also computed the upcoming steps with their own JDKs, so they could show times at which the ledger would not act.

**Fix.** The ledger's leader sends its next steps and the version of its rules, and every interface shows those steps. `schedule set` and `schedule show` print the version, and the next step in UTC.
`status` reports ledger nodes whose versions differ, if the schedule names a region.

**What no node can know** is that a later version exists: none has a source besides its JDK. Rules that Rivanne bundled would age in the same way, and need a release to change. So the operator still has to update the JDK.

**Tests.** `ScheduledDayTest` checks the output, `ClusterStatusTest` the comparison, and `ScheduleStateTest` the steps and the version. `ClusterStatusTest` failed without the comparison, and the first case of the bug on release 0.4.0.
No test runs two JDKs.

**Cost.** About 100 bytes in a reply about the schedule.
