# Two voters and an old disk

- **Found by** Spin, when [membership changes](../../decisions/consensus/membership-changes.md) were built.
- **Symptom.** During a change between two and three voters, an old disk repeated a term or lost a committed entry.
- **Cause.** A majority of the three shares only one replica with the two. If that one had the old disk, a unanimous quorum of the two knew nothing of that majority.
- **Fix.** With two voters, a unanimous quorum includes the learners. A learner may then have the only log that can win, so it may campaign, and becomes a voter if it wins.
- **Tests.** `TwoVotersTest`, `RandomizedGroupTest`, and `membership.pml`. The model's search without the rule on a demotion's entries now passes; the rule stays.
- **Cost.** If one of two voters restarts during a change while a learner is down, the group waits for that learner or for `trust`. An empty disk during such a change still halts the group, so the randomized test accepts that halt for moving pairs, and still checks their safety.
