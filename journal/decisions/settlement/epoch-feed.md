# The feed of complete epochs

## Problem

Only a Java or binary client could follow the nets. `nets` printed rows without a sign of where an epoch ends, and nothing for an empty
one, so a loader could not commit an epoch and resume after it. Its rows went through a `BigDecimal` and the general CSV writer.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Source | Pages of the ledger, which any replica serves, with the day from the leader's calendar. The ledger did not change. | The gateways' nets subscriptions: they limit past rows to 500,000/s, and have no day. |
| Hash | SHA-256 of the delivered rows as tab-separated text. Symbols have no tab, so nothing is escaped, and a reader of any format computes it in one line. | The ledger's chain: it covers varints and fill ranges of all firms, so a firm could not check it. CSV text: its quoting and formula escapes would be part of the definition. |
| Position of the count and hash | After the rows, so one pass writes and hashes them | Before the rows: two passes, or an epoch's whole text in memory |
| CSV | The four columns of `nets`, without markers | A row for each epoch would break every existing reader. |
| HTTP | A long poll for one page of the ledger, completed to an epoch's end. The text is produced in pieces of 64 KiB as the socket takes them. | A whole body in memory: an auction's epoch has millions of rows. An endless response: it would bypass the idle timeout, the revocation check and the shares of credentials. |
| Waiting | One poll of the leader every 20 ms for all readers of a process | A waiting request on the ledger for each reader |

The history ID is checked before the wait and after the pages. A restored cluster settles other epochs under its old ID until `reopen`, so
a closed venue is an error that can be retried, and not a match.

The PostgreSQL example drives `psql`, so it needs no driver. A killed loader's `psql` still executes its buffered input, possibly after the next loader has read its
position. An advisory lock orders the two, and the primary key of `epochs` would refuse a repeat.

## Speed

`open` gave 588,000 rows in its busiest second at 600,000 requests/s. Larger epochs net more, so 3M/s should give under 3M rows/s. The figures are millions of rows per second, reading a
burst's history on 16 vCPUs of a busy host with `scripts/measure-feed rates`. Each figure is one run.

| | First build | With the optimizing compiler | The same, twice more |
|---|---|---|---|
| Command, `tsv` | 1.3 | 6.9 | 6.9, 6.6 |
| Command, `csv` | 2.7 | 9.0 | 9.2, 8.1 |
| Command, `json` | 0.8 | 3.9 | 4.4, 3.5 |
| Command, `table` and `spreadsheet` | 0.1 | 0.4 | 0.4, 0.4 |
| HTTP, `tsv` | 3.7 | 4.4 | 4.7, 4.9 |
| HTTP, `json` | 2.0 | 2.4 | 2.8, 2.6 |

`table` and `spreadsheet` still use the general row writers, so they show about what `csv` would give without its own formatter.

The worst gap was that the command took three times as long as a gateway for the same encoder. I guessed the `PrintWriter`. A profile showed SHA-256 in the first compiler's code, without
its intrinsic. The start-up cache is trained with `TieredStopAtLevel=1`, and the JVM replays those profiles, so every trained method stayed at that tier in every command. With
`-XX:-AOTReplayTraining` and nothing else, 7.6M rows on two CPUs took 2.7 s instead of 6.3, and `audit` 4.8 s instead of 6.8. A read of one epoch took 1.3 s instead of 1.0, so short commands keep the replay.

Live lag was measured only on half a machine, with the readers on other CPUs. With default settings, 13 polling loops left three CPUs to five ledger nodes, the HTTP threads and the compilers. Settlement there trailed by up to 35 epochs without any reader.
At 600,000 requests/s the command followed with a median lag of 143 ms and a maximum of 5.5 s, and HTTP with 6.7 s and 13 s. At 1,000,000/s that cluster fell 100 epochs behind in both runs with readers; no run without them was made.
With two loops for each matching node, which frees three more CPUs, the median, p99 and maximum at 600,000/s were 17, 112 and 335 ms for the command, and 17, 402 and 706 ms over HTTP.
So the feed needs CPUs that no loop polls on. Its lag at 3M/s on a whole machine has not been measured.
