# A FIX repeat that traded twice after a clock step between connections

This was a known issue of [the creation interval](fix-creation-interval.md). An engine's clock stepped back while it was disconnected, so the
`TransactTime` of an order from before the close seemed to follow the open, and an unflagged repeat traded again.

**Cause.** Each connection measured the clock's offset anew.

**Fix.** A session's state has the last 16 offsets after which the clock fell back, each with its end. They are relative to the gateway's wall clock. A
timestamp that the clock has shown at an earlier offset may be from then, so the repeat gets `unknown`.

**Options that lost.** Storing each day's highest `TransactTime` needs no wall clock, but misses the requests after the last save of a gateway that fails.

**Tests.** The two tests of a step between connections and during a gateway failure in `FixDayOpenTest`.

**Cost.** Format 5 of the session state, and one more save after each Logon. A change to a gateway whose clock is ahead looks like a step. A new request
under a reused ID then gets `unknown` if it was created within that difference of the open, and may precede the last connection's end. One of 300 seeds of
`FixRandomizedCloseTest` showed that, with 2.1 s between the gateways, so that test allows for their skew.

A step before the first Logon, or one that the gateway's clock shares, has [its own entry](fix-unobserved-clock-step.md).
