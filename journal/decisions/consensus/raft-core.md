# Shape of the Raft core

## Problem

A node hosts 64 groups and must handle about 130,000 entries a second. It should replace a crashed
leader in a few round trips, and no host should be able to break safety by ordering its I/O wrongly.
These choices were reasoned, and checked by counting messages and ticks in tests; none was timed.

## Who orders writes and messages

etcd hands the caller a batch and a list of ordering duties. Here the core numbers its writes, and
the host reports only the highest durable number. Queueing every acknowledgement behind its write
was rejected: the queue grows while a disk stalls, and sends one message per append. An
acknowledgement is instead computed at `flush`, as the lesser of the matched and the durable index,
so one covers everything in a sync. Only a change of term withholds messages, in a bounded queue.

An idle group spends three messages per follower on a flush's entries: append, acknowledgement and
commit notice. With another append in flight, the notice is dropped.

## Retransmission

Resending entries on a timer fills the socket of a follower whose disk is stalled. The leader sends
an empty append instead, and only to a follower that has just answered a heartbeat.

## Election after a disconnect

Both followers of a killed leader see the disconnect within a moment, but not at once. With ordinary
pre-vote, the first one's request is refused by the second, which still has a leader, and the group
waits for a timer. Resending pre-votes at every tick would flood from a cut-off node with 64 groups.
So the second keeps the request, and answers it when it loses the leader too. If its own log is the
longer one, it campaigns at once. In both cases the tests elect a leader without a tick passing.

## Slow syncs

An election costs two syncs in a row. If they outlast the election timeout, an ordinary candidate
gives up before the votes arrive, every time. Here the votes of a term stay countable while the next
pre-vote runs, so a slow disk delays an election without preventing it.
