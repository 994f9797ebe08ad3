# Known issues that are defined behaviour

Fourteen known issues had survived several attempts. Each was examined again from the code and its tests alone, with one question: is there an exact
rule that ends it and weakens no other promise? For most of the following there are two runs that the venue cannot tell apart, and that need opposite answers.
Release 0.4.0 listed the results as defined behaviour, each with a plain test.

**Reversed after 0.4.0.** That no rule was found does not keep a promise, and users who read only the known issues were told that none gives a wrong result.
Each case is a [known issue](../../../README.md#known-issues) again. Its plain test stays and pins the present behaviour, beside an expected failure.

| Case | Why no rule exists |
|---|---|
| `busy` or `unavailable` after another connection's `unknown` | A gateway that cannot reach the shard gets the same bytes for a first attempt and for a retry. `unknown` for both would remove the definite refusal of P5. |
| Times stand still after most clocks were ahead | Once a report has the false time, the next one either falls or is false too. Clocks that are ahead at a start equal a longer downtime, and a jump that undoes a jump back equals its correction. |
| A resumed gateway fails before its client's next heartbeat | A vanished client equals an idle one. I first meant to continue the period, but the idle client had a working connection until the failure, and is promised a whole period for its failover. |
| A FIX request has no answer after a reset | The request may have been lost before the gateway read it, and the reset discards its resend. Stored answers would cover only some requests, so the engine would still have to send them all again. |
| Each gateway admits one burst | An exact bucket needs either one owner for each firm, whose failure stops shards that it does not lead (F1), or fixed shares, which deny the whole burst to a firm on one gateway. |
| A user's file is cut in its last cell | It has the bytes of an ordinary file without a final line ending. Files that Rivanne writes now quote that cell. |
| A FIX Logon needs one shard | A takeover is a compare-and-swap, so it needs some quorum. The ledger or a majority of shards would only be another one, and after 10 s without any shard the venue is `busy`. |
| A FIX Logon after a second restore | The first restore's numbers exist only in the engine. A clock cannot bound them: 2^31 numbers allow about one message a second for 60 years. |
| A mass cancel or close delays its shard | Every order gets a report, and those of a close belong to the day's last epoch, so they precede every later report. Other instruments could pass a mass cancel only if it were not one step of the log. |

## The others

These entries had a fix: [the FIX grace period](../../bugs/fix/initiator-presence.md), [shared order IDs](../../bugs/recovery/sequence-clock.md), [the ledger's missed fills](../../bugs/recovery/ledger-rebuild.md),
[the full follower](../../bugs/storage/full-follower-beside-a-lagging-one.md), [the forgotten rejections](../../bugs/trading-day/unrecordable-rejections.md) and a cursor without
a cluster. That cursor has the same bytes in its own cluster and in another, so it must be accepted by both or by neither. Refusing it
loses nothing, because its owner can name the cluster with `ReportCursor.withOrigin`.
