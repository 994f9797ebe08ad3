# A connection stayed open after a refused request

**Found by** an independent test of a gateway's limits (a model).

**Symptom.** A client sent 4,500 malformed URLs, each on a new connection that it then closed. From the 4,096th on, its credential got 429 for too many connections, with none open.

**Cause.** After a refusal by `RequestAssembler`, `ResponseSequencer` stayed in its answering state. So the client's FIN closed nothing, and the connection counted until the idle timeout.

**Fix.** Every response ends in `finishAnswer`, which closes the connection if the client has closed its output and no request waits.

**Test.** `WebServerTest.shouldCloseAfterARefusalOnceTheClientHasClosedItsOutput` timed out without the fix.

**Cost.** None.

**A false sentence.** The same test showed that the manual was wrong to say that closing a connection ends its long poll and drops the requests behind it. Only a reset or the server's own close does.
The FIN of a close equals that of a client that shuts down its output and awaits its responses, and such clients must keep working. So the manual changed, not the behaviour.
