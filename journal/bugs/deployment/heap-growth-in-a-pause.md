# The heaps of `up` grew inside pauses of 3 s

- **Found by** an independent test of the system at its full size (a model).
- **Symptom.** After three ledger nodes had been paused for 14 s at 3M/s, the matching nodes stopped for up to 2,972 ms, and lost their leaders.
- **Cause.** A heap of 12 GiB started at 8. The backlog outgrew that, and the collector touched the new pages inside its pause, at 2.6 ms for each MiB on that virtual machine.
- **Fix.** With 64 shards or more, every node starts with its whole heap, as a deployed one does. Heaps that do not fit start with half of the available memory instead of 48 MiB each, since the larger ones fit less often.
- **Test.** `MachineTest.shouldFixEveryHeapOfAFullSizeCluster`.
- **Cost.** The default cluster on 128 GiB touches 57 GiB at its start instead of 35.5.
- **Rejected.** Growth without `AlwaysPreTouch`: the pause copies into the new pages, and so touches them all the same.
- **Still open.** A cluster with fewer shards starts with proportionally less, so that a trial does not take the machine. Its heaps can still grow. Two rules were considered, and neither was built.
  The whole heap at any shard count would make the manual's first steps, `up --shards 4`, touch 57 GiB of 128. A fixed heap that is scaled to the shards would turn the pause into refused orders, and could keep a stored cluster from starting.
