# Two processes of one node could both exit

**Fixed.** Found by an independent test of boots (a model). In [six trials](../../runs/break-boots-and-upgrade.md) with a copy of a node at its own address, both processes exited once,
and both still ran after 40 s twice. No order was lost.

**Cause of the two exits.** The copy exited in `BootRegistry.recordEcho`, and the original 59 ms later in `BootRegistry.mergeVector`.
The first is the rule for an unannounced boot whose ID the announced boot has echoed. The second is the rule for a boot that sees a higher announced ID.
So the copy was still unannounced in one group, and had evidently announced its boot in another. Each group decides by itself, but an exit ends the whole process,
and an announcement outlives its process.

The first guess was that groups order the two IDs differently. They can, because each draws its own number and nonce, but these exits do not need it:
the echo rule ends a higher boot too. So one nonce for each process would not be enough.

**Not traced.** The two trials in which both kept running, and the round in which the kept process exited after the other had been killed.
An announcement of the killed process that arrived late would explain the latter.

**Fix.** Fencing and the exit are separate.

- A superseded replica repeats its handshake under a new ID. To its group that is a restart, which the safety argument covers. The flag `isReservedByQuorum` is gone.
- Each handshake names its process. A peer that hears one process, another, and the first again relays each one's last claim to the other (`RivalDetector`).
- A process that a group counts dismisses such a rival, which exits. If both have dismissed each other, in any groups, only the lower process ID exits (`ProcessArbiter`, `processes.pml`).

| Option that lost | Why |
|---|---|
| The higher process ID always stays | A copy that reaches one peer, and can never be admitted, would end the working process half of the time. |
| One designated group decides | The copy may reach none of that group's peers, and would contend in the others for good. |
| Keep the echo of boot IDs | Two processes that take all peers in turn draw a new ID each time, so no echo is ever current. |
| Exit unless the node's address leads to itself | Each copy of the trials had its own address. |

**Tests.** `DuplicateProcessTest.shouldKeepOneProcessOfANodeThatHostsTwoGroups`, `shouldKeepTheOriginalIfTheProcessThatSupersededItHasEnded`, `shouldStopOneOfTwoProcessesThatDismissEachOther` and
`shouldStopOneOfTwoProcessesThatTakeAllPeersInTurn`. `SafetyChecker` refuses two exits that cause each other. `assertOriginalCompletesNoQuorum` had required the exit on the mere sight of a higher boot,
which is the bug. It now requires that the original waits in its handshake, and exits once the duplicate has answered.

**On real processes,** with 8 shards and a copy at its own address, exactly one of the two exited in 6 of 6 trials, 6 to 9 s after the copy's `up`.
A copy that reached one peer exited both times. One that reached both peers remained in 2 of 4, so the survivor need not be the original.

**Cost.** A handshake has 24 more bytes. An exit takes three changes of a peer's connection. The fix first let [the superseded process win](superseded-process-won.md).

**What remains.** A process that is killed just after it has sent a dismissal still ends the other; no protocol can exclude that. A process that shares no peer with the other is never told, and keeps running without a vote.
That may explain the two trials in which both ran: nobody connects to a copy at its own address, and the node with the highest ID connects to nobody.

## The timeouts of `SuccessorTest`

That test twice timed out on a saturated machine while it waited for the copy to be superseded, and its logs were not kept. **It was not reproduced:** 4 runs on two saturated CPUs passed, and in 53
repeats of the contention alone the copy was superseded every time, and the successor kept running. So the test does not seem to show the bug above: its copy reaches one peer, and never announces a boot.

Reading found a race in the test. It started the successor once the peer's last event was `peer_connected`. The peer logs such events once a second and asynchronously, and the stopped process had only just connected. So
its event could appear after the test had accepted an older `peer_lost`. Both processes then start together, and the copy can exit at its check with another message. The test now also waits until the copy has passed that check.
