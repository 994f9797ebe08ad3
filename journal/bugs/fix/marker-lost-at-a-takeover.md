# A resent FIX cancel that nobody had refused was not executed

An independent test of FIX (a model) killed a gateway, and lost the answer to the next Logon. The cancel that the engine had stored got `unknown`, and its order traded.

**Cause.** The takeover's save, and the final save of a connection without a ResendRequest, replaced the refusal marker by its most cautious reading: every earlier request may have been refused.

**Fix.** A connection keeps the loaded marker until the initiator has shown which messages it lacks. Its own numbers are all beyond that marker, so it also covers its own refusals.

**Test.** `FixReconnectTest.shouldExecuteStoredCancelAfterUnansweredLogon`.

**Cost.** None.
