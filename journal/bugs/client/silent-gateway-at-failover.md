# A silent gateway used up the grace period of a failover

**Found by** an independent test of the clients (a model).

**Symptom.** A cancel-on-disconnect session that lost its gateway waited 4 s for a logon at a silent one, twice the default period, while another would have accepted it.

**Cause.** The client tried one gateway at a time.

**Fix.** After 0.4 s without a handshake, such a session also connects to each other gateway in turn, and logs on at the first that answers. The first attempt keeps its 4 s,
because a shorter timeout would never let a logon finish on overloaded gateways.

**Test.** `HealthyClientScenarioTest.shouldReturnWithinThePeriodWhileTheNextGatewayIsSilent`.

**Cost.** More handshakes while gateways are slow, within the loop's limit on standby connections.
