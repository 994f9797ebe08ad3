# A FIX session's grace period followed its internal connection

A FIX session is a client of its own gateway, and the shards saw only that connection. Its heartbeats stopped the period after a pause of the
gateway, although the engine had vanished. And it stays open behind held input, so the period started up to 1 s late.

| Option | Result |
|---|---|
| Log the engine out after a pause | A pause of 2 s, which costs nothing today, would cancel orders with a short period. |
| Suspend the internal heartbeats | The gateway closes the connection, and its next logon counts as the engine's return. |
| Start the period before the held input | A held order could execute after the cancellation. |
| A message with what the session knows of its engine | Chosen. |

After a pause the session sends `Presence` with `UNVERIFIED`, probes the engine, and then sends `PRESENT` or `ABSENT`. Behind its held input it sends
`ABSENT` with the age of the disconnect. So the period counts from the disconnect, and the cancellation still follows the last request. The former expected
failure demanded a cancellation within 0.4 s for a period of 1 ms, which contradicts that order; the test now uses a period of 2 s.
