# Peers that restarted together forgot a retired process

**Found by.** Reading, during the fix of [a false retirement](false-retirement.md) (a model).

**Symptom.** A matching node was paused, and a copy of it started at its address. The copy and both peers then restarted together. An order
was committed by the copy and one peer. The original resumed, and elected the other peer, whose log lacked the order. On real
processes, both peers then exited.

**Cause.** [Retired boots](two-processes-of-one-node.md) are kept in memory only. The original was still trusted, and superseded the copy.

**Fix.** A replica to which a voter names a boot of its node that its handshake did not reveal starts a new boot, and so is suspect.

**Tests.** `DuplicateProcessTest.shouldKeepAnEntryAfterAllOtherProcessesHaveRestartedTogether`. With such restarts added to the randomized
runs for a trial, 2 of 1,500 seeds of three voters failed before the fix, and none after it.

**Cost.** As for a false retirement, also where the unknown boot was an earlier one that only that voter had reached.

With five voters, or after a move, that was [not enough](forgotten-process.md).

## Open: an earlier boot stops a ledger of three nodes

An independent test of this fix (a model) found its cost as an outage. Only the fifth ledger node reached one boot of the first, and was
then paused. The next boot became trusted. Two other nodes died, and the fifth resumed and named the earlier boot. The first node
became suspect, and the ledger had no leader until `trust`. `shouldElectALeaderAfterAPeerNamesAnEarlierBoot` is expected to fail.

That boot could instead be a later copy, which the two dead nodes admitted after their restarts, and with
which they committed an entry. An election by the other three would lose it.

| Not built | Why |
|---|---|
| Ignore a boot that only one peer names, or a peer that has not restarted | Both hold for that later copy too. |
| Ignore it if the peer's crash vector still has the boots that admitted the local one | The handshake may be delayed. The reply would then supersede a copy that has been admitted since, and no peer would name it again. A second round might close that, but was not proved. |
| Store each boot's ID on its disk | That orders the starts, but not the admissions: a process can be paused before its handshake. It also changes the hard state's format. |
| Keep the trust across the new boot if a boot that admitted the old one answers it | With [reported boots](forgotten-process.md), a later copy must then have retired the old boot. But the new boot retires it too, so the answers cannot show which did. |
