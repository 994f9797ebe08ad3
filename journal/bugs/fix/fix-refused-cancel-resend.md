# A refused FIX cancel that executed at the next Logon

An independent test of FIX (a model) had a mass cancel refused as `unavailable` during a shard outage, and logged out.
At the next Logon the gateway asked for it again, and it cancelled an order that was entered in between.

**Cause.** No shard records a refusal, and the session's own state could not be saved during the outage.

**Fix.** The state holds the last refused MsgSeqNum, and no resent cancel through that number is executed. For a refusal
that no save covers, the initiator is the only witness. Each state therefore names an outbound number 10,000 ahead, and
the gateway skips to it before it refuses. The number that the initiator expects at its next Logon shows the skip.

**Options that lost.** Saving before each refusal cannot work in the outage that causes it. Executing no resent cancel
after any gateway failure leaves orders live that firms have cancelled.

**Tests.** `FixRefusalTest`.

**Cost.** Session state format 4. An unrequested gap fill before a refusal, at most once a minute. Other resent cancels
up to the refused one, or all of them if the last save was lost, get `unknown` and must be sent again. An initiator
that asks for a resend of messages which it has already processed hides the skip.
