# A cut-off gateway rejected the FIX cancel of a live order

An independent test of FIX (a model) cut a gateway off for 1 s at a close, and cancelled an order of the new day through it. The
cancel was rejected as `order_not_live`, and the order stayed live.

**Cause.** The cancel carried the closed day, so the shard did not let it change a later order. The gateway masked only results
that the closed day had recorded, and this one was recorded on the open day.

**Fix.** That rejection also becomes `unknown: trading_day_required` if the request may have been created after the open.

**Test.** `FixLateOpenTest.shouldNotRejectCancelOfLiveOrderThatOvertookNoticeOfItsDay`.

**Cost.** Two queries for such a rejection. The cancel's ID is used up, so the next attempt needs a new one.
