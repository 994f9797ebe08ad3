# A crash or a full disk during the first start of a release

**Found by.** Reading: no test interrupted a start on data of an earlier release.

**Result.** No bug. `InterruptedUpgradeTest` runs all seven stored clusters on simulated disks. Every node is killed, or loses power, at its Nth disk operation, for each N
until 300 ms after the new cluster version has started. Further runs leave 0 to 87,376 bytes free, with writes that wait or fail. The fills and the audit are then unchanged.

**Not covered.** Files outside the data directory, and nodes that fail at different values of N.
