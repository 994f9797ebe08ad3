# The start of a short command

## Problem

One firm's statement should take under a second. The ledger answers in about 30 ms, but the command took 1.8 s, like
every other short one. It loads 6,700 classes, reads the configuration and makes its first TLS handshakes, all
in the interpreter.

## What took the time

The machine was too busy for a profile by wall time. Thread dumps of a run under `-Xint` worked better, because
they magnify exactly the code that runs before the compiler helps. Of 116 samples:

| Samples | Work | Change |
|---|---|---|
| 50 | PBKDF2, twice, because Netty passes the operator's key through a PKCS12 store in memory | A JKS store |
| 37 | Verifying the first certificate, for which the JDK computes its tables of the curve | On a thread of its own, from the start of `main` |
| 8 | Scoring every row of the instrument file's first 16 KiB as a header, under four separators | Stop at the first complete header |

I had expected picocli and the TOML parser, which had 3 samples each.

## The AOT cache

| Way to train it | Outcome |
|---|---|
| A dynamic archive for each command, written at its first exit | Not built: the first `statement`, which may be the only one, stays slow |
| In the release archive | Not built: a cache fits only the JDK build that wrote it |
| Commands against no cluster | Not built: they end before the handshake and the readers |
| Commands against a one-shard cluster whose nodes are threads, once for each installation | Chosen |

The launcher builds it under a lock and renames it into place. A concurrent command, or one in a read-only
installation, runs without it. Nodes and the load generator do not use it.

**A signed jar undid half of the gain.** Three Bouncy Castle classes were in the cache, and the JVM verified the jars'
signatures before `main`: 0.2 s in every command. Moving `init` out of the training run was not enough, because `bundle`
links the same class. picocli's classes are not cached.

## Results

`statement --firm 1` on a default cluster, five alternating runs of each, in seconds. All rows have the three
changes of the first table, which were not timed by themselves.

| Build | 14 cores, with the other 18 saturated | All cores shared, at a load average of 100 |
|---|---|---|
| No cache | 1.17 to 1.42 | 1.92 to 2.96 |
| Cache with Bouncy Castle | 0.92 to 1.10 | 1.76 to 1.98 |
| Cache without it | Not measured | 1.49 to 1.80 |

The serial collector, a larger initial heap, no bytecode verification and no replay of training profiles each changed
the time by less than the noise of 0.1 s. [Performance](../../runs/performance.md) has the times on an idle machine.
