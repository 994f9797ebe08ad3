# Ordered boots, and a formatted disk that counts as empty

**Problem.** Two ways to lose acknowledged entries had survived five fixes, each of which only narrowed them.

- Boot IDs were random and volatile, so replicas inferred their order from sets of [retired](../../bugs/consensus/two-processes-of-one-node.md)
  and [reported](../../bugs/consensus/forgotten-process.md) boots. Forgetting lost entries during a move, and a stale memory stopped groups that had no duplicate at all.
- A [formatted disk](../../bugs/storage/second-format.md) counted as intact until a peer showed entries, and that evidence could be missing.

Seven expected failures showed them. Both defaults were wrong in the same way: they assumed the best until proof arrived.

## Boots

| Option | Verdict |
|---|---|
| A further rule for the lost handshakes | It leaves the false restarts, which come from not knowing the order. |
| A counter on the node's own disk | An old or empty disk repeats it. |
| Read a quorum's maximum, and announce one more | Safe, but a dead boot that reached one peer can outrank its successor, which then exits. `boots.pml` shows it as `REMOVED=reservation`. |
| Stored votes, and incarnations from the operator | Gives up the detection of old disks. |
| **Reserve at a quorum, then announce** | Chosen. A start takes two synced rounds instead of one in memory. |

The nonce is the low half of the ID instead of a second field. So ties need no rule, messages keep their size, the whole state is a vector that is merged by maximum,
and an answer is fresh exactly if it names the asking boot.

A leader does not withhold appends while it stores another node's boot; only handshakes wait for that write. Heartbeats carry the vector only until every follower has the
membership, so reads pay one byte for it.

**Cost.** A peer whose disk is stalled no longer answers handshakes, so a restart beside it waits as it would beside a dead one. An answer from memory would be
forgotten by a restart that resumes on a current disk.

## Formatted disks

The replica stays damaged until every other voter has answered its boot with term 0. The earlier objection was that a power loss in the first election would then
leave a damaged majority. It does not: a term rises only after a pre-vote, and each of its voters has by then durably cleared its mark. `BlankDiskTest` cuts
the power after every message of that election.

The flag `mayCreateGroup` is not needed for safety within the fault model: an empty disk could use the same rule. It stays, so that one formatted disk beside two empty ones creates nothing.

**Cost.** `trust` no longer creates a cluster with a node missing. `format` lost its check of the peers, which needed the operator's key and running peers.

## Two voters

The halt for a damaged majority assumed that any change may involve one voter fewer. A move through 2, 3 and 2 voters never does. The target's size alone cannot tell
it from a growth through 1 and 2 voters, so the membership stores its predecessor's count. `RandomizedGroupTest` no longer excuses any halt.

## Wrong guesses

- *A reservation that all replicas have answered is always complete.* With a majority of empty disks it is not, and 3 of 13 seeds of `RecoveryDuringMoveTest` ended with a false
  "another process runs". Such a boot, like one that `trust` or `recover` admits, starts a new boot instead of exiting.
- *Raise the ID as soon as a peer names a higher one.* Two processes that each reach one peer would outbid each other without end. The ID rises only once a quorum has answered.
- *The model would show that acknowledgements must carry the vector.* With three voters the leader is in every handshake quorum, so that search passed. The rule matters from five voters on, which
  the model cannot move; `BootOrderTest` covers it.
- *A process without a quorum is harmless.* It is for safety, but in `SuccessorTest` a copy that reached one peer took that peer's connection from the admitted process without end.
  A higher announced ID proves nothing to it, since an old disk sees those too. So the peer reports the copy's ID, the announced boot echoes it, and that echo proves to the copy that both run.
  No model has this step, which only ends a process.
- *Status needs no change.* A new cluster behind a closed firewall would have been told to run `recover`. A formatted replica has its own phase.

Two seeded tests had passed by the luck of their timers, and failed once a start drew other random numbers. One of them failed for 22 of 40 seeds before this change too. Both now force the schedule that they describe.
