# The five directories as layers

**Problem.** The [five directories](repository-layout.md) grouped modules by subject only. `exchange` had 92 imports from `tools`, the shipped command
depended on `testing`, and the book took its pools from `history`. Four modules had packages of another name, so a class name did not say where its file was.

**Decision.** Main code uses only its own directory and those before it, and a module's package has its name.

| Code | From | To |
|---|---|---|
| Cluster files and credentials | `tools/deployment` | `exchange/configuration` |
| CSV, TOML, output formats and exit codes | `tools/deployment` | `common/console` |
| Sessions, status, controls and readers | `tools/operator` | `exchange/operator` |
| Audit; forced recovery | `tools/operator` | `tools/audit`; `tools/recovery` |
| Recorder and checker | `testing/fault-testing` | `tools/verification` |
| Local clusters and faults | `tools/cli` | `tools/orchestration` |
| Record pools | `exchange/history` | `common/collections` |

`ArchitectureTest` reads the poms. Main code compiles against nothing else, so that covers the imports, and a new module needs no line in the test.

**Options that lost.**

- Moving all of `operator` down was one rename, but would let a node use the audit that checks it.
- A test jar would have shared `ScriptedCluster` between the tests of `operator` and `audit`. The launcher builds without tests, so it became `cluster-testkit`.
- Moving `server` and `web` up into `tools` would move two modules instead of seven, and leave `exchange` unable to start a node.

**Cost.** Seven more modules. Three members of `CertificateFiles` became public.

**Wrong guess.** The first check of package names listed directories. It failed in the tree that had made the move, where empty ones remained. It now lists files.
