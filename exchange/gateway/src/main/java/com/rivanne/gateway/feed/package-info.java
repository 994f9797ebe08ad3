/**
 * Delivers reports, nets and market data to subscribers.
 *
 * <h2>Reports</h2>
 *
 * <table>
 *   <caption>Reports</caption>
 *   <tr><th>State<th>Source<th>Ends when
 *   <tr><td>Joining<td>None yet<td>A feed frame shows that the leader's filter includes the
 *       subscription
 *   <tr><td>Lagging<td>Pages from the shard's history, shared with nearby cursors, and then the
 *       feed's reports that it has missed since. The leader fills the pages of all gateway loops
 *       in one pass, each firm's from its own cursor.<td>The cursor reaches the feed
 *   <tr><td>Live<td>The leader's feed<td>The feed skips a range, or the client stops reading
 * </table>
 *
 * <p>A subscription gets no report, net or {@code EpochSettled} while one of its positions is still
 * "now" or "oldest", so the cursor of every event is complete. A shard without a reachable leader
 * starts at the position that the loop saw last. Only a shard that has had no reachable leader
 * since the gateway started makes such a subscription wait.
 *
 * <p>A firm's live reports are cheapest if it has one subscriber on the loop, and that uses packed
 * messages for its requests too. They are then copied without decoding.
 *
 * <p>A cursor from another history is refused at once. The gateway reads the history ID, and
 * whether the venue is closed, with the credentials. When a shard's leader shows a new round of
 * recovery, the gateway serves no client until it has read them again.
 *
 * <h2>Market data</h2>
 *
 * <p>A book counts its level changes on every replica. Only a leader attaches an observer, and only
 * to books that some gateway has asked for. It writes events in their wire format, and gateways
 * copy them.
 *
 * <p>A page of trades or levels has up to 64 KiB. One is in flight for each shard and gateway loop,
 * and credentials take turns. Once a leader has 16 MiB of unsent bytes for a gateway loop, the
 * subscriptions of that loop are interrupted.
 */
package com.rivanne.gateway.feed;
