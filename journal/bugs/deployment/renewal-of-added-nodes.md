# `renew` skipped nodes that another directory had added

**Found by** an independent test of the operator's tools (a model), as a lead.

**Symptom.** `renew` printed `Renewed` and exited with 0, but a node from another directory's `add-node`, or an appended gateway, kept its certificate.

**Cause.** The command listed the nodes before it had fetched the topology. It also signed the key in its own directory, which lacks such a node's
key, or has another one that `up` has issued.

**Fix.** It fetches the revision and the appended gateways first, and signs the key that each running node reports.

**Test.** `OtherDirectoryTest`.

**Cost.** A second request to each node. The response of the certificate service ends with the node's certificate.
