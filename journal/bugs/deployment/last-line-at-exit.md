# A stopping node lost its last log line

Found by a failure of `TopologyTest` on a busy machine: a gateway's log lacked `Stopping after a handover`.

**Cause.** Standard error is written by a thread of its own, and was drained by a shutdown hook. Hooks run concurrently, so
that one had ended before the handover logged.

**Fix.** The hooks of the handover and of the event log drain standard error themselves.

**Test.** `ShutdownOutputTest`.

**Cost.** A node whose standard error is blocked exits up to 2 s later.
