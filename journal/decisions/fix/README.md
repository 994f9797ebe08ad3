# Decisions: FIX sessions and order entry

- [FIX resends after a confirmation, and conformance of the session layer](fix-conformance.md)
- [One status for a FIX order, and the fields that change its meaning](fix-order-status.md)
- [CumQty and AvgPx without gateway state](fix-order-totals.md)
- [FIX repeats are identified by TransactTime, not dated by clocks](fix-repeats-by-transact-time.md)
- [FIX sessions on gateways without durable state](fix-sessions.md)
