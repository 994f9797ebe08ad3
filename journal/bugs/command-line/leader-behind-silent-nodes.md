# Commands missed a new leader behind four silent nodes

**Found by** an independent test of the operator's tools (a model), by reading. Confirmed with simulated nodes.

**How it showed.** A call during a shard's election failed after its whole timeout, although a leader was elected soon after
its start. It took a changed topology and four silent matching nodes, which need not hold the shard.

**Cause.** `GroupCaller` asked each matching node once in a round, and waited a quarter of the timeout for each silent one. The
replicas had refused at the start of the round, and no time remained for a second.

**Fix.** After a wait of 100 ms or more for a node that did not answer, the replicas that have refused in this round are asked again
before the next node. A round still ends, because it asks a node that did not answer only once.

**Test.** `GroupCallerTest.shouldFindALeaderThatIsElectedWhileItWaitsForASilentNode` failed without the fix.

**Cost.** For each silent node, one more request to each replica that refuses.
