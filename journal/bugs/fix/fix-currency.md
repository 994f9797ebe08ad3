# FIX took all cash to be USD

A review of the journal (a model) found that a venue in another currency rejected orders that named it, and accepted
orders that named USD.

**Cause.** No configuration said what the venue's cash is, so the field check had a constant.

**Fix.** `cluster.toml` has a `currency`, which tags 15 and 120 must match.

**Tests.** `FieldRulesTest`, `ClusterConfigurationTest`. Both use the new setting, so neither ran without the fix.

**Cost.** None. A file without the key means USD, as before.
