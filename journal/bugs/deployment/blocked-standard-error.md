# A blocked standard error, and a stopped warm-up

Found by a review of the journal (a model).

## Warnings blocked their thread

- **Symptom.** With its standard error on a full pipe, a node that had to warn of a damaged log never started.
- **Cause.** Only events had a thread of their own. Every other logger wrote on the calling thread.
- **Fix.** A node puts a bounded queue and a writer thread in front of `System.err`, which covers every logger. A fatal error waits up to 2 s for that queue.
- **Tests.** `BlockedStandardErrorTest`, `AsyncOutputStreamTest`.
- **Cost.** SIGKILL can lose the last diagnostics. Beyond 4 MiB, they are dropped and counted.

## A stopped warm-up was logged as failed

The supervisor stops a warm-up by an interrupt, which closes the file that it is writing. Only a failure that precedes the stop is now logged as one (`WarmUpSupervisorTest`).

## `status` and a node that is cut off from its peers

We could not reproduce the report that `status` shows no problem. `NodeStateTest` cuts each matching and ledger node off in turn. From 3 s later, all 20 samples named it, without a change to `status`.
