# A gateway announced position 0 to a subscription from the oldest position

**Found.** By an independent test of archives (a model). The client stored the 0, which lay in an archived day, and
was refused at its next reconnect. An earlier fix made only the Java client ignore it.

**Cause.** The gateway stored -2 as 0 until the shard's leader had answered, and sent that in its progress messages.

**Fix.** The position stays -2, and is not announced, until the archived sequence is known. It is resolved only once,
so a later archive refuses the subscription instead of skipping that shard's day. The Java client adopts a real 0.

**Tests.** `SubscriptionStartTest`. **Cost.** None.
