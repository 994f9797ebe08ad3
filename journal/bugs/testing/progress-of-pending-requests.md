# The progress checks covered one new order

**Found by.** A review of the checkers (a model). Runs of `fault-test` in which an order took 52 s after the healing had passed.

**Cause.** `fault-test` required one new order for each instrument within 30 s. The simulator took any answer to the
other requests, `unknown` included.

**Fix.** After the faults, each simulated trader resends every request and mass cancel that was ever unknown, and its last
refused one for each shard, in its own session. Each must be final within 30 s. Other refused requests are still dropped,
because a later execution would hide an effect of the refused attempt. `fault-test` now fails if an order, cancel or
replace is retried from a healing on and has no final result after 30 s without a new fault.

**Tests.** `ProgressCheckTest`; `SimulationTest`.

**Result.** Seeds 1 to 300 passed, with 29,603 pending requests, and seeds 1,001 to 2,000 passed with a limit of 6 s. The simulator does not model CPU saturation, where the
stalls were seen, and those runs of `fault-test` were not repeated.
