# A directory never learned of a replacement

- **Found by** an independent test of the operator's tools (a model), in two forms.
- **Symptom.** A replaced machine returned as a new node at its old address. A node or bundle that had missed both changes logged `appears twice` for good. And on a successor's host, the
  operator's bundle ignored the replacement, so `status` reported an outage.
- **Cause.** The revision and each replacement were separate edits, each validated against addresses that a later edit would have vacated. A command also skipped every replacement with a
  local address, lest `up` start a second process.
- **Fix.** `TopologyEditor.storeChanges` makes one edit, and validates its result. A command skips a replacement only if its directory has that node's key, and so could start it.
- **Tests.** `TopologyChangeTest.shouldStoreReplacementsThatExchangeTheirAddresses` and `OtherDirectoryTest.shouldFollowAReplacementOntoThisHostAndTheReuseOfItsAddress`.
- **Cost.** None.
