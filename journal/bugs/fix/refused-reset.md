# A FIX engine was locked out after a reset that was not stored

An independent test of FIX (a model) paused the matching nodes while QuickFIX for C++ sent its daily Logon with `MsgSeqNum` 1. The engine tried again with 3, 5 and 7,
and each attempt was too low for the previous day's number. A test of the connectors (a model) met the same refusal after the restore of a backup from before a reset.

**Cause.** Only a stored Logon with `MsgSeqNum` 1 reset a session.

**Fix.** A Logon that is too low resets the session if the history has changed, or if this gateway has received a reset for it that it did not accept. It remembers 4,096 of those.
After a change of the history, no resent cancel from before that Logon is executed.

**Still open.** A Logon whose number has already passed the stored one continues the session, and the
requests that the engine stored below that number get no answer.

**Tests.** `FixReconnectTest.shouldAcceptLogonAfterRefusedReset`, `ReopenTest.shouldContinueAFixSessionThatWasResetInTheAbandonedHistory`.

**Cost.** In both cases, an engine with a stale store is accepted too, as it would be with a reset.

**A regression.** An independent test of FIX (a model) found that a refusal was remembered for good. Long after another gateway had accepted the engine, a Logon that was too low for another reason passed as that
reset, and a fill was lost. The stored session now has the `SendingTime` of its last accepted Logon, and only a later refused reset counts
(`FixReconnectTest.shouldForgetARefusedResetOnceAnotherGatewayHasAcceptedALogon`).

**An invalid reset.** The same test found that a reset which was refused for its `SendingTime` or a field was not remembered. The gateway now remembers it before it validates more than the session's name.
If the two clocks disagree, it takes the earlier for the reset's time, so that any later accepted Logon makes it obsolete. A remembered reset also proves that no connection has read the engine's messages since.
So its stored cancels now execute, and a new session starts from now, both as if the first Logon had succeeded. The tests are in `FixReconnectTest`: `shouldAcceptLogonAfterResetThatWasInvalid`,
`shouldAcceptLogonAfterResetThatWasRefusedForItsSendingTime`, `shouldExecuteCancelThatWasStoredBehindRefusedReset` and `shouldStartNewSessionFromNowAfterItsFirstLogonWasRefused`.

**No gateway can recognize a reset that reached none.** `shouldAcceptLogonAfterResetThatReachedNoGateway` and the end of `shouldForgetARefusedResetOnceAnotherGatewayHasAcceptedALogon` send the same Logon, with `MsgSeqNum` 2,
to a session that has had the same 500 orders. The first expects a reset. The second, an engine that has lost writes, expects the refusal, and loses a fill without it. A reset with a wrong token counts as such a lost one:
otherwise anyone could make another firm's session accept a stale Logon.

**An attempt to end the lockout without that knowledge, `3ebf0526`, was undone.** Both engines got in anyway once their attempts had used enough numbers, which can take all day behind a local TLS proxy that accepts the first Logon while the venue is down.
With it, a gateway accepted a Logon that is too low 10 s after its first refusal, if the stored session has not changed; a connected session is saved every 5 s. That seemed right for both engines: its own numbers continue,
it asks for all requests and executes none, and any ResendRequest replays the retained reports with `PossResend`. Tag `789=1` proves the reset, and needs neither the wait nor the replay.

| Other option | Why not |
|---|---|
| Accept the first attempt | FIX requires that refusal, and a stale standby would displace a connected engine. `shouldAcceptLogonAfterResetThatReachedNoGateway` allows 3 s, so it stays expected to fail. |
| Remember a reset with a wrong token, for any token | Built first. It covered only that case, and let anyone end another firm's refusal. |
| Answer with `MsgSeqNum` 1, which only an engine that has reset accepts | An engine that has counted a refusal expects 2, like one that has lost all but its first message |
| Replay from the requested number | QuickFIX for C++ counts each refusal, and so asks for too little. An engine that has reset would ask for an archived day, and be locked out again. |

**Why it was undone.** An independent test with two stock engines (a model) let a stale standby in during the primary's outage of 20 s. That erased the session's refusals, so the returning primary's resent mass cancel,
which had been answered `unavailable`, cancelled a later order. A wrong answer is worse than a lockout that a reset ends. The attempt had also narrowed the promise that contradictory numbers take no session over.
