# FIX reports waited behind requests that no shard could decide

An independent test of the connectors (a model) restored a backup of day 1, and a session resent 400 orders with `7005=2`. Of those, 144 got no answer, and
from the next cancel on the session got no report of their shard.

**Cause.** A shard stores 256 rejections of a firm for future days, and answers further ones `rate_limited` for the rest of the day. The gateway
repeated them without a limit, and a cancel's report waits for the answers before it.

**Fix.** A resolution ends with `unknown` once a rate limit has refused it for 3 s in which no other resolution of the session has ended. A long resend
under a firm's order rate makes progress, and so continues.

**Test.** `FixDeliveryTest.shouldAnswerRepeatsForFutureDayBeyondTheShardsCapacity`.

**Cost.** That shard's reports can wait for 3 s.
