# Settlement waited for a lagging follower if the other's disk filled

A follower with almost no space takes entries only if its leader needs it. The leader counted every connected voter with space, unless
that reported a stalled worker, or had returned after the need had begun. A follower that was merely behind when the other disk filled
counted, so only the leader reported seals.

My first verdict was that nothing can be done with two impaired replicas of three. But the full one still has a quarter of its reserve, which is kept for this case.

A voter now counts only if it has applied the commit index of one second ago. That covers a stalled state machine too, so
the flag for it is gone. A further flag for a backlog would have been the third special case.
