# A client accepted any node's certificate as a gateway's

- **Found by** a reading of the manual.
- **Symptom.** Whoever had the key of a matching node, a ledger node or the operator could pose as a gateway, and collect clients' tokens.
- **Cause.** The authority gave every certificate the key purpose `serverAuth`, because every node listens on its node port.
- **Fix.** Only a gateway's certificate has that purpose. Nodes verify a node port by the purpose `clientAuth`, and then by its name as before (`NodeTrustManager`). Every TLS library checks the purpose by default, so
  FIX engines, browsers and earlier Java clients are covered without a change.
- **Options that lost.** A role in the certificate that the Java client checks would protect no other client. Host name verification fails behind proxies, and accepts any node on the gateway's host.
- **Test.** `KeyDistributionTest.shouldLetAStandardTlsClientAcceptOnlyGateways`.
- **Cost.** None for stored clusters, whose certificates have both purposes.
- **Still open.** Those earlier certificates stay valid, also after `renew`, since none can be revoked. A client cannot tell which of them is a gateway's.
