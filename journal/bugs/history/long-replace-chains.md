# One firm's query held up all others on its shard

**Found by** a review of the journal (a model).

**Symptom.** The search for an order's totals, which FIX needs after a reconnect, reads one block for each replace since the order's
first fill. With replaces in 30,000 blocks, another firm's query on that shard waited 1.7 to 2.7 s, and the firm could repeat that at will.

**Cause.** The whole search was one task of the shard's serial query worker.

**Fix.** A task reads at most 256 blocks, and the search then queues behind the other queries. Each step starts on the event loop, which
ends the search if its day was archived meanwhile. The other query now waited 26 to 81 ms, and the search took 1.4 to 2.2 s. Both are three
runs on a memory disk, on a loaded machine.

**Tests.** `HistoryReaderTest.shouldAnswerOtherQueriesDuringTheSearchOfALongReplaceChain`.

**Cost.** Each step reads the order's index entries again.

## Two related suspicions

- The index's sort was quadratic for entries of one bucket, as two long chains can be. It [falls back](keyed-index-hash.md) to a
  comparison sort already, which `EntrySorterTest` shows with 2,000,000 entries.
- A mass cancel still pauses its shard: 0.38 s for 1,000,000 orders, which is a firm's limit, in steps that leave the loop to other
  shards. The firm must enter those orders again for each pause. Letting others pass needs a job that spans log entries and snapshots, and
  was not attempted. `ControlsTest.shouldDecideAnotherInstrumentDuringALargeMassCancel` is expected to fail.
