# Clients of earlier releases got reasons that they could not decode

**Found.** By an independent test of the protocol (a model). A client of release 0.3.0 queried a cancel that was rejected as `order_id_mismatch`, and reconnected until
its timeout. Release 0.1.0 did the same for `price_band` and `trading_day_required`.

**Cause.** The table of replacements lacked one code, and did not distinguish schema version 0 from 1. No test knew what a release can decode.

**Fix.** The replacement depends on the version. Version 0 gets `timeout` for `trading_day_required`, because release 0.1.0 reads `trading_day_archived` as a rejection.

**Test.** `EarlierSchemasTest` lists each released version's codes, taken from the sources of the releases. It checks every reason and cancel cause against them, and
fails for any new code of a released version.

**Cost.** None.
