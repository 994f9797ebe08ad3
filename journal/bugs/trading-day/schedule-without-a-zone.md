# The loss of a tolerated zone stopped the schedule

An independent test of the operator's tools (a model) added two matching nodes to one zone of release 0.4.0, and killed that zone. Every group kept its majority, but the venue traded past its
close, and `status` named only the dead nodes.

**Cause.** A step needed the clocks of more than half of all matching and ledger nodes, also of those without replicas. Five of ten remained.

**Fix.** A step also goes ahead if most clocks that answer agree, and among them a majority of every Raft group. That is the condition under which `status` tolerates a zone's loss.
A majority of only the answering nodes was not enough: just after a start, three ledger nodes with wrong clocks could be all that answer.

`status` now names a step or day close that has waited for 10 s, with the cause: the clocks, a shard that lacks the step, a running auction, or an unknown time zone.

**Test.** `ClusterClockTest#shouldConfirmTheTimeOfAMajorityOfEveryGroup`, and `TradingScheduleTest` for the loss of most nodes and for the late step.

**Cost.** None measured. Corrections of a shard's time still need the majority of all nodes.
