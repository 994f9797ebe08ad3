# `statement` copied the configuration for each row

- **Found by** an independent test of the operator's commands on a long history (a model).
- **Symptom.** A statement of all firms took 347 s for 48M rows.
- **Cause.** `OperatorSession.getConfig` merged the topology with the listing in every call, and printing a row's symbol called it twice.
- **Fix.** It merges them again only when one has changed.
- **Test.** `OperatorSessionTest.shouldBuildItsConfigurationOnlyAfterAChange` fails without it. The large statement was not timed again.
- **Cost.** None.
