# A return to the preferred gateway failed calls with short timeouts

**Found.** By reading the code (a model), and confirmed by a test with a `requestTimeout` of 1 ms.

**Cause.** A session that was draining or replacing a working connection counted as having no gateway, so overdue requests and
queries failed with `no_gateway` and lost their `lastAttemptTimeout`.

**Fix.** During a planned change of connection they wait for up to `lastAttemptTimeout`, and queries are sent again at the logon. A
session whose two timeouts add up to less than 2 s does not return.

**Tests.** `GatewayReturnTest`. **Cost.** None.
