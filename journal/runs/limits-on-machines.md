# The operator's commands at the limits, on separate machines

## Question

Do `restore`, `recover`, a rolling `restart` and `rebalance` finish, and keep every acknowledged order, on a history of about 300M fills and under load? Does a real power loss at the peak, also of all machines at once, lose anything
with this release's write turns and fixed log writes?

One machine cannot answer this. Its nodes share a disk and a kernel, so a killed process loses no unsynced write, and a burst there needs all its CPUs and memory.
