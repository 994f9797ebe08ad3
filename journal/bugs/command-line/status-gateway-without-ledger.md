# `status` missed gateways that were cut off from the ledger

Found by an independent test of HTTP and the command line (a model). `problems` was empty while statements got 503.

**Cause.** Only ledger replicas reported their link to the ledger's leader.

**Fix.** A gateway reports that its poll of the credentials has had no answer for 5 s. It stays ready, because it still
takes orders.

**Test.** `GatewayStatusTest`.

**Cost.** One more field in a node's status message.
