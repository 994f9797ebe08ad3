# A cancel overtook its order during `instrument add`

Found by an independent test of the clients (a model), in 8 of 8 additions. The order got `no_leader` and was retried, the cancel
behind it got the final `unknown_instrument`, and the order stayed live.

**Cause.** [An earlier fix](../matching/rejections-that-executed.md) refused requests during an unfinished addition, but still rejected cancels.
Its wrong guess was that a cancel has no order to change there. The order can be one that is being retried.

**Fix.** A cancel whose required predecessor was refused is refused too.

**Wrong guess.** The first fix refused every cancel except those that name themselves, taking FIX to repeat only those. It also repeats an
ordinary cancel after a timeout, and an independent test (a model) showed that an interrupted addition then held the session's reports.

**Test.** `ControlsTest.shouldNotDecideACancelBeforeItsRefusedOrderDuringAnAddition`.

**Cost.** None.
