# Two voters waited for a deleted learner

- **Found by** an independent test of the core (a model).
- **Symptom.** A shard of two voters stayed without a leader, with every node running.
- **Cause.** Since the fix for [two voters](two-voters.md), their unanimous quorum includes the learners. A leader dropped a learner, which deleted its replica. The leader then lost that membership with its disk's last writes, before the other voter had it. Both voters waited for the learner, whose host ignored every membership older than its tombstone.
- **Fix.** The host answers such a message with the tombstone's membership, in a handshake that names no boot and so counts toward no quorum. The voters adopt it and no longer wait. A replica that only guesses its membership gets no answer.
- **Test.** `DeletedLearnerTest`. `membership.pml` and `RandomizedGroupTest` missed the bug because a deleted replica there still sends its membership. The host now does what they check, so the quorum rule and the model are unchanged.
- **Cost.** A leader that receives such a membership before it has restated its own steps down once.
