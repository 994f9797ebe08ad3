# The event log

## Problem

Eleven nodes logged 56 lines in 11 minutes, and nothing during a total outage. The logger writes on the calling thread, so
more calls of it would let a full pipe or a stalled disk stop an event loop, and let any client fill the disk with logons.

## Decisions

None of the rejected options was built or measured.

| Question | Option | Verdict |
|---|---|---|
| Output | An asynchronous appender of a logging library | Another dependency, with one queue for all kinds: a flood of logons would drop operator actions |
| | **A queue without locks, and a semaphore for each kind** | Only the writer returns permits, so a blocked output bounds the queue without a second limit |
| Access | Pass a log to every class that has an event | Changes dozens of constructors, in the simulator too |
| | **One log for the process, absent in clients and simulations** | Nothing flows back from it, so the simulation stays deterministic. A static field with a setter failed `ArchitectureTest`, so the `server` module provides the log as a service, as a logger is bound. |
| Refusals | Log in the order path | State and a clock read for each refusal, on each loop, during an overload |
| | **Poll the node's own status once a second** | The counters existed. The same poll notices a stuck loop. It is late by up to 1 s. |
| Elections | The same poll | Would miss a leader that lasts under a second |
| | **Compare in the replica's periodic health check** | Each replica logs its own view, so a partition shows as differing views |
| Operator actions | When a command is applied | The log entry has no credential, and a restart would log it again |
| | **When a node receives it** | Failed attempts show too, but not their outcome |

All operators share one certificate subject, so the event has its serial number and the address. Telling people apart needs a
certificate for each, which does not exist yet. Warnings about storage still use the ordinary logger.
