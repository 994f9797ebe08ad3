# Creating and starting a cluster

All times come from a shared 32-core virtual machine with load averages from 10 to 80, one run each unless stated. They show directions, not sizes.

## When is a data directory formatted?

An empty directory must never mean a new cluster, yet `up` must need no extra step, and placement must be editable before the first start.

| Option | Verdict |
|---|---|
| Format whatever is empty | Wrong: a wiped node would not know that it had lost data. |
| Format when `cluster.toml` is written | Placement could not be edited, and separate machines would need data copied to them. |
| A marker for each node | Nodes that are added by editing the file would have none. |
| One `unformatted` marker, removed by `up` or `format` | Chosen. `node` refuses to start while it exists. |

An editable file brought a second risk. Moving a replica changes a quorum without consensus, and sorting the instrument file renames every stored position. `LayoutGuard` stores these facts as sentences and not as a digest, so that its refusal can name the one that changed. It does not compare machines with each other.

## Which process is the node?

A process ID can be reused, and a zombie still has one. So a node holds a lock on its PID file, and `up`, `down` and `status` test the lock.

## Start-up time

The first `up` of ten nodes took 17 s, with up to 44% of the machine in the kernel. ZGC commits the initial heap before `main` runs, and the default initial heap grows with the machine's memory. With `-Xms64m`, `up` took 8.5 s; nodes now start with 128 MiB. The heap therefore grows under the first load, and the cost of that to latency has not been measured. Generational Shenandoah started in 7.6 s. The collectors have not been compared under load.

Confined to 2 cores, half of the start is the compilers. These three ran at the same time, on different pairs of cores:

| Node JVM options | `up` | CPU time of all nodes | Of which C2 |
|---|---|---|---|
| Default | 36.6 s | 63 s | 23 s |
| `CompileThresholdScaling=5` | 30.8 s | 51 s | 8 s |
| C2's thresholds alone, about 20 times higher | 29.3 s | 48 s | 5 s |

The third is used when there are more nodes than cores. It is off elsewhere, because it could leave code unoptimized when a burst begins. That effect was not measured.

The guess that class archives would halve start-up was wrong, and they were not adopted:

| Archive | Added to each build | `status`, three alternating runs | `up` on 2 cores |
|---|---|---|---|
| None | | 2.0, 2.1, 2.3 s | 40.1 s |
| Dynamic CDS | 3.1 s | 1.8, 1.6, 1.7 s | 33.9 s |
| AOT cache | 7.1 s | 1.3, 1.5, 1.5 s | Not run |

`status` loads about 4,100 classes. Its time is spread over picocli (0.8 s), the configuration files (0.6 s) and TLS set-up (0.8 s), with no single hot spot. An archive for the nodes would also need a training run of a live cluster in the launcher.

A second attempt, with 30 commands, on an 8-core machine (three alternating runs):

| Variant | `status` | `order query` |
|---|---|---|
| Parsers for all commands | 1.64, 1.66, 1.75 s | 1.36, 1.36, 1.11 s |
| **A parser only for the named command** | 1.33, 1.48, 1.53 s | 1.09, 1.06, 1.05 s |
| The same with dynamic CDS | 1.00, 1.01, 1.05 s | 0.88, 0.79, 0.84 s |
| The same with an AOT cache | 0.97, 0.89, 1.00 s | 0.74, 0.80, 0.72 s |

`-XX:+AutoCreateSharedArchive` needs no training run, but was rejected. On a full disk the JVM printed two lines to stdout and exited with 1 after the command had succeeded, so `order submit` would report failure for an accepted order.

## CSV and spreadsheets

A client order ID may be `=1+1` or `007`. Escaping it in `csv` would break programs that compare IDs exactly, and not escaping it lets a spreadsheet evaluate it. So `csv` is exact, and `spreadsheet` is a separate format.

## A second cluster on one machine

The restore drill of the runbook starts a second cluster beside the running one. On a machine of 32 GiB, each touched 18 GiB
at start. The kernel killed the two largest processes, which were matching nodes of the *running* cluster, and `up` of the
drill reported success. Heaps were shares of the total memory, and the matching nodes' initial heaps had just been raised.

| Option | Decision | Reason |
|---|---|---|
| Refuse the start | No | The drill would need a second machine, although an idle cluster needs little memory. |
| Compute heaps from the available memory | No | A node that restarts beside its peers would get a smaller maximum than its state needs. |
| Keep the maximum, and start small if the initial heaps exceed 80% of the available memory | Done | Nothing changes for a machine's only cluster. |

With that change, the two clusters took 20 GiB together, the drill passed its audit, and the running cluster had no problem.
