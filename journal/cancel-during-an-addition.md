# A cancel overtook its order during `instrument add`

Found by an independent test of the clients (a model), in 8 of 8 additions. The order got `no_leader` and was retried, the cancel
behind it got the final `unknown_instrument`, and the order stayed live.

**Cause.** [An earlier fix](rejections-that-executed.md) refused requests during an unfinished addition, but still rejected cancels.
Its wrong guess was that a cancel has no order to change there. The order can be one that is being retried.

**Fix.** Cancels are refused like other requests. Only a cancel that names itself, which FIX uses and which changes no order, is rejected.

**Test.** `ControlsTest.shouldNotRejectARequestThatExecutesOnceAnAdditionFinishes`, which had required the rejection.

**Cost.** None.
