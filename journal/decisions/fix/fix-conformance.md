# FIX resends after a confirmation, and conformance of the session layer

## The lost fill

[The first design](fix-sessions.md) took the Heartbeat that answers a TestRequest as proof that every earlier message
was processed. QuickFIX/J queues a TestRequest that follows a gap, so every test passed. An independent check used an
initiator that answers at once and sends its ResendRequest a second later. The gateway had by then marked the missed
fill as delivered, and gap-filled it: 0 fill reports for an order with `14=3`.

The same assumption lost a fill in four more ways: a further reconnect before the ResendRequest, a
`NextExpectedMsgSeqNum` below the confirmed number, a request for confirmed messages that had left the buffer, and a
reset after an unconfirmed resend. Only the last option was built; the others were rejected by reasoning.

| Option | Why not |
|---|---|
| Confirm only after a second TestRequest, or after a delay | An initiator can answer any number of them before it asks. |
| Never skip the previous connection's unconfirmed reports | Every reconnect repeats reports, and a confirmation across a gap within a connection still loses them. |
| Store every report's `MsgSeqNum` | The checkpoint has 16 KiB. |
| Store the rewound position, and log the session out | Correct, but an engine that always answers first is logged out at each recovery, and loses its cancel-on-disconnect orders. |
| **Keep earlier confirmed positions, and rewind the stream** | Chosen. A gap fill never hides a report. |

A resume point pairs a `MsgSeqNum` with each shard's position. A session stores 8, spaced further apart with age, and
always the first of its sequence. After 10,000 evenly spaced confirmations, a request replays at most 20 times what it
asked for (`SessionStateTest`). An idle session adds no point: its latest one moves forward. Three details matter:

- The gap fill waits until the rewound position is saved. Otherwise a gateway failure just after it would leave an
  initiator that asks for nothing, and a checkpoint that says it has everything.
- Reports wait for the gap fill. Otherwise an open range would return them twice, as new and as buffered messages.
- The gateway remembers where its replay began, so an engine that requests a gap in chunks causes one replay.

## The number after a refused Logon

A refusal is a Logout with `MsgSeqNum` 1. QuickFIX/J counts it if it expects 1, and QuickFIX for C++ always counts it,
so both found the next Logon's answer too low. With `NextExpectedMsgSeqNum`, every later Logon was refused.

| Option | Outcome |
|---|---|
| Store the refusal's number | A wrong token names no session, and a save would take over a live connection. |
| Disconnect without a Logout | The firm never learns the cause. |
| **Skip one number for each that the initiator used beyond the stored one** | Chosen. At worst it causes a gap fill. |

If the initiator then expects more than was ever sent, it has counted refusals, so all unconfirmed reports come again.
One case remains open: an engine that counts out-of-sequence Logouts, missed the last n messages, and was then refused
at most n times, skips as many of them and never asks. The gateway cannot tell that from messages lost in transit.
Closing it means flagged repeats after ordinary disconnects, which `FixFailoverTest` forbids.

## Other findings

- QuickFIX/J answered `BeginSeqNo` 0, or one above the last sent number, with a gap fill that made no sense, and ignored
  a gap fill with `NewSeqNo` equal to its `MsgSeqNum`. Each now gets a Reject.
- It sends one ResendRequest until a later message arrives in sequence. A message lost right after a gap fill therefore
  blocked the session. The request is now repeated.
- A reset within a session replaces the session layer and keeps both connections to the gateway. Treating it as a new
  connection would have dropped pending rejections and started cancel-on-disconnect.
- Tag 532 is required in a rejection, but QuickFIX/J's dictionary types it as one character, so "other" (99) fails a
  stock initiator's validation. The gateway sends 0 and names the cause in `Text`.

## The stalled first Logon

With stock QuickFIX/J 2.3.1 (MINA 2.1.4), 10 of 10 new processes took 12 s to log on, against 2 to 3 s with MINA 2.1.13,
which our tests use. The client's TLS log showed the cause. BoringSSL sends its session tickets together with the first
application data, here the Logon's answer. The client decrypted the tickets, and the answer only when the first Heartbeat
arrived 10 s later. The defect is the client's, but tickets gain little for connections that last a day, so the FIX port
sends none. On a busier machine, 10 of 10 then took 3.7 to 5.6 s with MINA 2.1.4, and 3.8 to 4.6 s with 2.1.13, library
start-up included. QuickFIX/J 2.3.2 logs on with its own MINA 2.2.4.

## QuickFIX's acceptance scripts

The 59 FIX 4.4 server scripts of QuickFIX (commit 214d9ffe) ran over TLS against a real cluster. The runner was not kept
in the project. It substitutes the CompIDs, adds the password, skips the gateway's own TestRequests, takes a rejection
where a script expects its order echoed, allows a Logout before a disconnect, and ignores `Text`.

Release 6b81d4e matches 44 under this runner (the independent check counted 45 with its own), and this change 47. It gains
`2d`, `2t`, `3c` and `SessionReset`, and loses `1a_ValidLogonMsgSeqNumTooHigh`. The 12 differences:

| Script | Difference | Why it stays |
|---|---|---|
| `1a_ValidLogonMsgSeqNumTooHigh` | A first Logon with number 5 is answered with 5, not 1 | It is indistinguishable from a Logon after four refusals. |
| `1b_DuplicateIdentity`, `AlreadyLoggedOn` | The second connection takes over | After a failover the first is often half-open on another gateway. The second has presented the token. |
| `1c_InvalidSenderCompID` | Any `SenderCompID` is accepted | The token identifies the firm. |
| `2m_BodyLengthValueNotCorrect` | After too large a `BodyLength`, the next message is kept and causes a ResendRequest | The script expects that valid message to be discarded with the garbled one. |
| `8_OnlyAdminMessages` | A ResendRequest with too low a number and no `PossDupFlag` causes a Logout | The script expects an answer, but its `2c` requires that Logout for a Heartbeat. |
| `8_OnlyApplicationMessages`, `8_AdminAndApplicationMessages` | Gap fills cover more numbers | They include the gateway's own TestRequests. |
| `14a_BadField` | Tag 5000 is ignored | User-defined fields are documented as ignored. |
| `14b_RequiredFieldMissing` | The Reject names tag 55, not 11 | Both are missing. |
| `19a_PossResend...` | A repeated order is answered again | The firm resent it because it lacks the answer. It is not executed. |
| `21_RepeatingGroup...` | SecurityDefinition gets a BusinessMessageReject | The venue does not support that message. |
