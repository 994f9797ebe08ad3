# A deposed leader answered a read under its successor's term

**Found.** By an independent test of reads across changes of leader (a model). 11 lists ended with 580 of a firm's 600 live orders, and reported completion.

**Cause.** A confirmed read waited for the apply, and then ran whatever the term was. A page of a list carries an index into the replica's own order handles, and
the term that tells whose they are. The deposed leader labelled its page with the current term, so its successor continued from a foreign index.
The ledger labelled its copy of the credentials in the same way.

**Fix.** `PendingReads` confirms a read only if the replica still leads the read's term when the callback runs. No caller of `confirmRead` can then see
another term. The others retry on the new leader, as for any read that was not confirmed.

Market data had a related fault. A resumed subscription only compared report sequences, and a halt, a band or the start of an auction has no report. A deposed leader
could therefore send a snapshot with an earlier phase. Every page of trades is now a confirmed read, and a snapshot always follows such a page on the same link.

The other paged reads carry report sequences, epochs or prices, which are equal on all replicas.

**Test.** `ReplicaHostTest.shouldFailConfirmedReadThatIsAppliedAfterItsTerm` and `MarketResumptionTest`.

**Cost.** A read that a change of leader overtakes is repeated. Each page of past trades waits for one round trip to a follower.

**Rejected.** Keeping the term in `ShardReads`, which would leave the trap for every other reader.
