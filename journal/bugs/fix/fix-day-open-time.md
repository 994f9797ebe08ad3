# FIX requests on the wrong side of the day's open

An independent test of FIX (a model) had requests that an engine stored before the day's first Logon answered with the
previous day's results. A code review (a model) found that a repeat from the last second before a close traded again,
and that a new request counted as a repeat if no session had yet seen the day.

**Cause.** A resent request took the day of the session's last connection. The open was the time at which a session
first saw the day, and a `TransactTime` without a fraction was taken as up to 1 s later.

**Fix.** Each shard stores the time of its close, and tells the gateways its age. A request is older than the day if
its `TransactTime` or `OrigSendingTime` precedes that. The initiator's clock is converted by the shortest transit seen
on the connection, so a delay does not make a request newer.

**Options that lost.** The ledger's close precedes the shards', so a request between the two could trade twice. The
operator's time in the calendar is only a label.

**Tests.** `FixDayOpenTest`, `InitiatorClockTest`.

**Cost.** Two times in a shard's snapshot. For a day that was opened before the upgrade, the open is the time of the
snapshot. [Days without a Logon](fix-skipped-day.md) have their own entry.
