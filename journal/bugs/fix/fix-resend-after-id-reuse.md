# A resent FIX order that was rejected as a duplicate although it had executed

**Found by** a review of the FIX gateway (a model), by reading.

**Symptom.** An order executed just before the close, and its session resent it on the next day over a slow connection. Another session had reused the `ClOrdID` by then. The order
got `duplicate_client_order_id`.

**Cause.** A resent request whose creation interval contains the open carries the open day. The gateway made a result of an earlier day `unknown`, but the shard selects the open day's use first.

**Fix.** If an earlier connection can have received the request on a closed day, that rejection becomes `unknown: trading_day_required`.

**A wrong guess.** The review expected the rejection for each such resend. With a creation time that clearly precedes the open, the request carries its own day and gets its first outcome.

**Test.** `FixDayOpenTest.shouldNotRejectAcceptedOrderResentAfterReuseOfItsId`.

**Cost.** A real duplicate from just after the open also gets `unknown` when it is resent.

**Limit.** An application's repeat under a new `MsgSeqNum` is compared with the open day's use of its ID, as on the other interfaces.
