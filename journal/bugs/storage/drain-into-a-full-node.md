# `drain` moved replicas to a node without space

**Found by** an independent test (a model).

**Symptom.** With three full nodes, `drain matching-2` placed the shards on the drained and still full matching-1, although an empty node had space. The move never ended.

**Cause.** The planner took the node with the fewest replicas. Only replicas reported a disk's condition, and that node had none.

**Fix.** A node's status says whether it is below its reserve. `drain` and `remove-node` take such a node only if no other is allowed, and `rebalance` never does.

**Tests.** `DrainTargetTest`, for `drain` and `rebalance`.

**Cost.** An optional last field in a node's status.
