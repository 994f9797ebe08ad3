# `RecoveryDuringMoveTest` read the status during a handover

**Found by.** A run of 150 seeds instead of 12 (a model). Seed 61 failed with "has a leader".

**Cause.** The test was wrong. The forced leader was the replica that leaves, so it handed over at once. The shard had no
leader 0.6 ms after the recovery, and had its successor after 2.4 ms of simulated time.

**Fix.** The test accepts a missing leader for 20 ms, which is too short for an election after a timeout, and always runs seed 61.
