# An uneven assignment of loops outlasted every stall

- **Found by** a measurement of random and text IDs at 3M/s (a model).
- **Symptom.** The load generator paused for 2.4 s, and then sent its backlog. For the next 80 s, one node's loops were about 99, 99, 16, 15 and 99% busy, and the two others' nearly as uneven. The cluster served 2.5M/s, and its p99 rose to 50 s.
- **Cause.** A node stopped measuring and planning while any of its replicas was behind. The plan from the time of the stall overloaded two loops of each node, whose followers then never caught up. That the plan came from distorted shares is inferred, not logged.
- **Fix.** After 3 s in which neither it nor a peer has been ready, a node measures again and carries out the urgent plans for its own loops (`Readiness`). It reports nothing, so it receives no leader, and it copies the first ready peer's assignment as before.
- **Tests.** `ReadinessTest` has the rule. No test overloads a whole node's loops. Of 60 simulated runs, some reached the state, and four plans were carried out in it.
- **Cost.** Until a node is ready, the nodes' assignments can differ, and messages are forwarded between threads.
- **Result.** In one burst of 45 s with the same seed and a pause of 2.7 s, most loops stayed over 70% busy, and the cluster served 3.0 to 3.5M/s meanwhile. It was verified, and refused 71,139 requests.
  The load paused again for 4.5 s before the backlog was gone. Both runs shared the machine with other work, so one pair is weak evidence.
