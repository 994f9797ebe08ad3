# Each rack of an earlier cluster counted as a zone

**Found by** a review of release 0.4.0 (a model).

**Symptom.** With labels such as `zone = "east/r1"` from an earlier `deploy`, `status` said that any zone could be lost, although all nodes were in `east`.

**Cause.** Release 0.4.0 split the label into two keys, and left the edit to the operator.

**Fix.** A zone without a rack is split at its first `/`, wherever a label comes from.

**Test.** `ZoneRuleTest.shouldReadTheZoneAndRackOfAnEarlierReleasesLabel`.

**Cost.** Zones that are really named `us/east` and `us/west`, and have no racks, count as one until they are renamed. That error is on the safe side.
