# Journal

Each entry records a problem, the options with their numbers, what failed and the wrong guesses.
Start with the [baseline](decisions/performance/baseline.md).

A new entry goes into one of three places, and gets a line in the `README.md` of its directory, in the order of the file names:

- `decisions/SUBJECT/`: a design decision.
- `bugs/SUBJECT/`: a bug, with its cause and its fix.
- [`runs/`](runs/README.md): the measurements of a benchmark or a release check.

| Subject | Covers | Decisions | Bugs |
|---|---|---|---|
| `matching` | Order book, shard state and duplicate detection | [decisions](decisions/matching/README.md) | [bugs](bugs/matching/README.md) |
| `history` | Event log, indexes and queries | [decisions](decisions/history/README.md) | [bugs](bugs/history/README.md) |
| `trading-day` | Day close, archives and clocks | [decisions](decisions/trading-day/README.md) | [bugs](bugs/trading-day/README.md) |
| `settlement` | Epochs, the ledger and the audit | [decisions](decisions/settlement/README.md) | [bugs](bugs/settlement/README.md) |
| `fix` | FIX sessions and order entry | [decisions](decisions/fix/README.md) | [bugs](bugs/fix/README.md) |
| `gateway` | Binary sessions, grace periods and rate limits | [decisions](decisions/gateway/README.md) | [bugs](bugs/gateway/README.md) |
| `market-data` | Market data | [decisions](decisions/market-data/README.md) | [bugs](bugs/market-data/README.md) |
| `client` | The Java client and its cursors | [decisions](decisions/client/README.md) | [bugs](bugs/client/README.md) |
| `http` | The HTTP API, metrics and the dashboard | [decisions](decisions/http/README.md) | [bugs](bugs/http/README.md) |
| `command-line` | Commands and their input files | [decisions](decisions/command-line/README.md) | [bugs](bugs/command-line/README.md) |
| `consensus` | Raft, membership and replica hosting | [decisions](decisions/consensus/README.md) | [bugs](bugs/consensus/README.md) |
| `storage` | Write-ahead log, corruption and full disks | [decisions](decisions/storage/README.md) | [bugs](bugs/storage/README.md) |
| `recovery` | Backup, restore and forced recovery | [decisions](decisions/recovery/README.md) | [bugs](bugs/recovery/README.md) |
| `deployment` | Topology, credentials, versions and node processes | [decisions](decisions/deployment/README.md) | [bugs](bugs/deployment/README.md) |
| `performance` | Latency, throughput and the transport | [decisions](decisions/performance/README.md) |  |
| `testing` | Simulation, fault tests and the load generator | [decisions](decisions/testing/README.md) | [bugs](bugs/testing/README.md) |
| `design` | Structure of the code | [decisions](decisions/design/README.md) |  |
