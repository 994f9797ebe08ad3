# Bugs: the Java client and its cursors

- [A listener's backlog hid a silent gateway, and delayed other sessions](backlog-hides-silent-gateway.md)
- [A request from a callback overtook a held request for a new instrument](callback-overtakes-held-request.md)
- [A cancel overtook its order during `instrument add`](cancel-during-an-addition.md)
- [The Java client reconnected forever after a corrected listing](corrected-instruments.md)
- [A stored cursor of a subscription from now skipped fills](cursor-from-now.md)
- [A gateway announced position 0 to a subscription from the oldest position](cursor-from-oldest.md)
- [Cursors with history ID 0 were accepted by other clusters](cursors-with-history-zero.md)
- [A delayed attempt executed after its request was rejected](delayed-attempt-after-an-addition.md)
- [A cursor of another cluster skipped reports or hung the client](foreign-cursors.md)
- [A listener's `Error` skipped a report](listener-errors.md)
- [`subscribe` from a stored cursor left a working gateway](logon-for-a-stored-cursor.md)
- [A mass cancel overtook an order for a newly added symbol](mass-cancel-behind-unlisted-order.md)
- [A Java order with a null instrument traded the first instrument](null-instrument.md)
- [A subscription from `OLDEST` handed out a cursor inside an archived day](oldest-cursor.md)
- [A return to the preferred gateway failed calls with short timeouts](preferred-gateway-return.md)
- [A refused retry lost its `unknown` status](refused-retries.md)
- [Slow callbacks for epochs and queries still starved the heartbeats](slow-callbacks-of-other-events.md)
- [A slow listener's backlog delayed the reconnect beyond the grace period](slow-listener-delays-reconnect.md)
- [A slow listener made cancel-on-disconnect fire](slow-listener-heartbeats.md)
- [A silent gateway used up the grace period of a failover](silent-gateway-at-failover.md)
- [A client ignored a gateway that was added before it started](outdated-gateway-subset.md)
- [`enableCancelOnDisconnect` left the session's heartbeats as they were](late-cancel-on-disconnect.md)
- [One refusal cost a round trip for each later duplicate](gaps-after-duplicates.md)
