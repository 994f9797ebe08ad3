# The time of an event

## The problem

No record had a time, so nobody could write a regulatory trade report. It had to cost under 3%, and clients of
`6b81d4e` had to keep working.

## Decisions

| Question | Choice | Not built |
|---|---|---|
| Who keeps time from falling? | The state machine takes the later of the stamp and its previous time. | The leader comparing with the log: a new leader may not have applied its tail, and four proposers would each need the rule. |
| Where is the stamp? | A prefix of each entry that can cause reports | A Raft field, which the ledger does not need |
| Where is a live order's time? | In the block that accepted it, which its ID locates. A listing or a query reads those blocks on a worker. | A ninth word in the 64-byte order record, and about 8 more bytes for each order in every snapshot |
| How do packed reports carry it? | Seven last bytes, flagged in the length byte. A gateway cuts them off for schema version 0. | A clock element for each connection: the reports of 64 shards interleave, so it would precede most of them. |
| FIX precision | Milliseconds, which is all that FIX 4.4 allows | |

The maximum has a price: one leader whose clock is far ahead holds its shard's time there until real time arrives.

## Cost

Reading the clock and recording the stamp had 7 of 23,003 samples of a node's matching loops at 2.8M requests/s. A packed
report grows from about 35 to 42 bytes, on two hops. The cost of those bytes, and of the time columns in the blocks, was not
measured alone.

## What the tests found

Simulated hosts' clocks differ by up to a second, and the checker requires a time on every report that never falls in a shard.
Its comparison of readers found a bug at once. I kept the client's schema version in the session, and a session that moved
to another event loop lost it, and with it the times. The flag is now part of the subscription, which moves.

The recorder of the fault tests at first removed every time, because its model book has no clock. So no real failover was checked
for them. It now keeps them: all readers must have equal times, and `TimeCheck` tests their order and the times in query answers.

A trial from the docs alone found three outputs without a time: a query, `book`, and FIX status reports. It also showed that only
the report stream said why a band had cancelled a market order's remainder, so a query now gives the cancel cause.

The load generator of `6b81d4e`, which takes packed reports of version 0, verified a short run against this release.
