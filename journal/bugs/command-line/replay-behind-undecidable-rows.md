# `replay` applied rows behind one that needed its trading day

**Found.** By an independent test of the first fixes (a model). A buy got `trading_day_required`, its mass cancel was accepted, and
the advised second replay entered the buy after it, where it traded.

**Cause.** The shard advanced the stream for `trading_day_required` and `trading_day_archived`, so requests in flight passed their
predecessor check. The client's strict order also took these results for final ones.

**Fix.** Neither result advances the stream. In strict order they block the instrument, and its later requests get the same reason.

**Tests.** `TradingDaysTest` and `RequestDeliveryTest`.

**Cost.** A new flag of a batch entry; earlier entries replay unchanged. With `retryRefusals`, the requests in flight behind such a
result are sent again.
