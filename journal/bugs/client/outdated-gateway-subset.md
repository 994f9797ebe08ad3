# A client ignored a gateway that was added before it started

**Found by** an independent test of the connectors (a model).

**Symptom.** A program started with a credential file from before `add-node`. Once its two gateways had been removed, every request got `NO_GATEWAY`, although two others ran.

**Cause.** The session took the outdated list for a deliberate subset, and added only the gateways of later revisions.

**Fix.** A session that loses a gateway of its list takes all announced ones.

**Test.** `GatewayDirectoryTest.shouldTakeAllGatewaysOnceOneOfASubsetIsRemoved`.

**Cost.** A deliberate subset ends with the removal of one of its gateways. `SessionGroup.createWithFixedGateways` keeps one.
