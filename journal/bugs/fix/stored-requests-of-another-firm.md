# A reset that changed the firm rejected an executed order

- **Found by** an independent test of [the answers after a reset](answers-lost-at-a-reset.md) (a model), which had caused it.
- **Symptom.** After a Logon with `141=Y` and another tag 7001, a live order of the earlier firm was reported as `cancelled_before_arrival`, and the new firm could not use its `ClOrdID`.
- **Cause.** The stored requests have no `Account` if the session's firm supplied it, and were parsed again under the new one.
- **Fix.** A change of the session's firm discards them.
- **Test.** `FixFirmChoiceTest.shouldNotAnswerTheRequestsOfTheEarlierFirmAfterAChange` fails without it.
- **Cost.** Those requests get no answer, as after any reset in release 0.4.0.
