# An earlier client silently missed a bust

**Found by** a review of release 0.4.0 (a model).

**Symptom.** A client of schema version 0 or 1 got a bust's nets and no report, so its fills disagreed with its nets, without an error.

**Cause.** Those schemas have no such report, and the gateway skipped it.

**Fix.** The session ends at that report with `PROTOCOL_VIOLATION`, which every release knows and none retries. Its cursor stays before the bust, so an upgraded client gets it.
A fill of the opposite side would have balanced the nets, but would repeat a fill's sequence and give its order a false side and quantity.

**Test.** `EarlierSchemaTest.shouldEndTheSessionOfAClientThatCannotReadABust`, live and from a cursor. The older test there required the silence.

**Cost.** That session also stops sending orders, and cancel-on-disconnect applies to it. Sessions without the busted fill go on.
