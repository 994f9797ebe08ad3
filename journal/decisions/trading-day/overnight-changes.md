# Tick changes, delistings and splits

## Problem

An instrument's terms were fixed for good. A change must fall between two days, also when a schedule closes the day and no command runs. It must
apply once whichever process dies. A split is the hard case: the ledger has the positions, but only the shards' logs let `recover` rebuild a ledger's epochs with the same hashes.

## When a change applies

| Option | Result |
|---|---|
| The command waits for a close and then acts | Rejected: it races with the first trade of a continuous venue, and a schedule runs no command. |
| At once if the instrument is idle, otherwise at the next close | Rejected: a split announced at noon would hit an illiquid instrument a day early. |
| **Chosen:** the operator names the day. The shard stores the change and applies it in the entry that closes the day before, or at once if that day is open and has no trade. | The book is empty either way, so a tick change rebuilds no level. The day also keeps a forgotten ID from applying twice. |

At first a change that was scheduled before a delisting took effect still applied after it, so a split moved the balances of a delisted instrument. Now the delisting
withdraws such changes. Refusing them at submission was rejected: a delisting can be withdrawn, and can be submitted after them.

## Where a split moves the shares

| Option | Result |
|---|---|
| The ledger adds rows to an epoch | Rejected: the closing record's digest, the hash, `audit` and `recover` would each need a second source of rows. A rebuilt ledger would have to learn the lost epoch from a shard, and settlement would wait for a scan of all balances. |
| Each shard keeps positions | Rejected: a table update for every fill, and no history for existing clusters. |
| The command reads the positions and sends them | Rejected: nothing completes the split if the command dies, or never runs. |
| **Chosen:** the shard's leader reads them from the ledger, and logs transfers that settle as fills at price 0 | Netting, the ledger, backups and `recover` did not change. |

The instrument is halted between the close and that entry. Trading at once would also be correct for one split, because the transfers are additive. But the
balances of the close can be archived before a delayed read, and a second split must see the first. With a halt, every later epoch has the right positions.

The first design booked the holders in batches behind a cursor. A split that proved too large halfway could then neither finish nor be undone. One entry with a limit of 100,000
transfers moves all shares or none, and scales the prices only with them.

The venue account is an ordinary firm. A reserved number such as 0 would have needed a case in every reader of nets, and could not sell its shares.

## Telling clients

A gateway treated any other tick size as a corrected listing, and closed all sessions. A change of all ticks would have done that once for each shard. A later `LogonAccepted` now lists
the changed instruments. A notice from a deposed leader could also have restored an old tick size, so a gateway ignores earlier tenures.

## Cost

Orders pay nothing: the phase is read only for a restricted book. After 20M requests of `open` with 40,000 firms, a split of the busiest instrument took 3.3 s, of which
the command's start and reads are 1.0 s. That was one run on 16 busy vCPUs. Each scan reads every firm's balances, so it serves up to 16 splits of a shard.
