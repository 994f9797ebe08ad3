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
