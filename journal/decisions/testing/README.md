# Decisions: simulation, fault tests and the load generator

- [Changed tests and checkers](changed-checks.md)
- [Three reproductions that rely on what a fix changed](changed-reproductions.md)
- [Checking real processes under faults](fault-testing.md)
- [The load generator's cost, stalls and backlog](load-cost.md)
- [The load generator and its verifier](load-generator.md)
- [Model checking](model-checking.md)
- [Deterministic simulation](simulation.md)
- [Schedules in the simulator's random runs](scheduled-runs.md)
- [The one-hour soak](soak.md)
- [System tests and the demo](system-tests.md)
