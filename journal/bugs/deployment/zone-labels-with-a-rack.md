# Each rack of an earlier cluster counted as a zone

**Found by** a review of release 0.4.0 (a model).

**Symptom.** With labels such as `zone = "east/r1"` from an earlier `deploy`, `status` said that any zone could be lost, although all nodes were in `east`.

**Cause.** Release 0.4.0 split the label into two keys, and left the edit to the operator.

**Open; a fix was undone.** `311a15e2` split a zone without a rack at its first `/`, and took the error for zones that are really named `us/east` to be on the safe side. An independent test (a model) showed otherwise:
`deploy` accepted two of three matching nodes in `us/east` if only one had a rack, and refused four valid zones. Release 0.4.0 allows such names, and its file has the same text for both meanings.
An exact fix has to ask the operator once, and record the answer.

**Test.** `ZoneRuleTest.shouldReadTheZoneAndRackOfAnEarlierReleasesLabel` is expected to fail.
