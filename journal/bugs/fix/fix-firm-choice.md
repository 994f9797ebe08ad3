# Tag 7001 that changed or was overridden

A code review (a model) suspected both, and tests in the simulator showed them. A Logon with another firm moved the
session's report positions past the first firm's fills. A mass cancel with two different firms took `Account`.

**Cause.** The stored state did not say to which firms its positions belong, and `Account` overwrote 7001.

**Fix.** The state holds the last Logon's 7001. Another value needs a sequence reset, so that no resent request changes
its firm, and an explicit report start. A mass cancel with two firms gets a Reject.

**Tests.** `FixFirmChoiceTest`.

**Cost.** An initiator that changes 7001 under one `SenderCompID` must send `141=Y` and 7003.
