# A repeated `add-node` ignored its options

- **Found by** an independent test of the operator's tools (a model).
- **Symptom.** A second `add-node` with a corrected `--zone` exited with 0, and kept the wrong zone.
- **Cause.** The command took any run with the same name, role and `--address` for the repeat of an interrupted one.
- **Fix.** A run is a repeat only if its options give the node that exists. Any other is refused.
- **Test.** `OtherDirectoryTest.shouldFollowAReplacementOntoThisHostAndTheReuseOfItsAddress`.
- **Cost.** A repeat that has an address option must have all those of the first run.
