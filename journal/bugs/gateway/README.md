# Bugs: binary sessions, grace periods and rate limits

- [A resumed gateway restarted the grace period of a client that had vanished](client-vanishes-during-a-pause.md)
- [A restart restored the grace period of an earlier connection](closed-later-logon.md)
- [A credential's weight ignored added firms](credential-weight.md)
- [A logon that a node read late replaced the grace period of a later one](delayed-logon.md)
- [A control command shortened the silence before a grace period](fence-closes-link.md)
- [Wrong grace periods of cancel-on-disconnect](grace-periods.md)
- [About 20 flooding credentials filled a stalled shard's queue](many-flooding-credentials.md)
- [A firm could exceed its order rate](order-rate-over-gateways.md)
- [A new gateway enforced no order rate](order-rate-without-shard-0.md)
- [An outdated listing rejected an accepted order](outdated-listing-rejections.md)
- [HTTP reads, commands and FIX denied an instrument or firm that existed](reads-on-an-outdated-gateway.md)
- [Refused and unknown attempts during replica moves](refusals-during-moves.md)
- [A new link restored the grace period of an earlier logon](repeated-logons.md)
- [A closed link delayed cancel-on-disconnect after its gateway had reconnected](replaced-link-delays-cancel.md)
- [A resumed node or gateway restarted a running grace period](resumed-node-restarts-grace-period.md)
- [A gateway with an outdated listing rejected an accepted order over the binary protocol](unlisted-instrument-ids.md)
- [A stalled loop cancelled the orders of connected sessions](stalled-loop-cancels-orders.md)
- [The gateway's own close counted as the client's disconnect](dismissed-sessions.md)
- [The venue's retries of `credit_pending` used up the order rate](credit-retries-use-the-rate.md)
- [A closed binary connection kept its input buffer](closed-connection-buffer.md)
- [Clients of earlier releases got reasons that they could not decode](codes-of-later-releases.md)
- [A gateway that was cut off from the ledger delivered no nets and no error](nets-behind-a-partition.md)
- [A gateway with an old copy of the credentials called a valid token invalid](valid-token-called-invalid.md)
- [A gateway that reached a restarted leader late lost its clients' orders](late-gateway-cancels-orders.md)
- [An earlier client silently missed a bust](bust-hidden-from-earlier-clients.md)
- [A burst on separate machines was 19 times slower than its limit](latency-on-separate-machines.md)
