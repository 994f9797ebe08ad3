# A gateway announced position 0 to a subscription from the oldest position

**Found.** By an independent test of archives (a model). The client stored the 0, which lay in an archived day, and
was refused at its next reconnect. An earlier fix made only the Java client ignore it.

**Cause.** The gateway stored -2 as 0 until the shard's leader had answered, and sent that in its progress messages.

An independent test (a model) then showed that the earlier fix lost fills: the client's cursors kept -2 for a shard without
reports, so a resumption after `day archive` skipped that shard's archived fills without an error.

**Fix.** The position stays -2, and is not announced, until the archived sequence or epoch is known. No event is sent before all are known,
as [for "now"](cursor-from-now.md), and the client adopts each. It is resolved only once, so a later archive refuses the subscription.

**Tests.** `SubscriptionStartTest` and `ReportStreamTest`, whose case that expected -2 in a cursor now expects 0.

**Cost.** A subscription to nets from the oldest position takes one more ledger request. It waits for a shard as one from now does.

**Wrong guess.** That -2 is safe in a stored cursor because it means "everything". Its meaning moves with each archive.
