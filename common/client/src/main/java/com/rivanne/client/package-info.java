/**
 * The client library. {@link com.rivanne.client.RivanneClient} is its entry point.
 *
 * <h2>Failover in detail</h2>
 *
 * <p>A session that awaits answers leaves its gateway once no session of its {@code SessionGroup}
 * has had a frame from there for 300 to 350 ms. If only its own connection is silent, {@code
 * heartbeatTimeout} applies. It starts to connect to the next gateway 100 ms before it leaves, and
 * resets the old connection, so a gateway that resumes drops what it has not read. Each time, the
 * 300 ms about double, until the session has gone 30 s without such a silence. This needs a second
 * gateway, and does not apply with cancel-on-disconnect.
 *
 * <p>A session that has reached 50 requests/s in the last minute keeps a standby connection to the
 * next gateway, so it logs on there without a TLS handshake. It replaces a lost one after 5 to 10
 * s.
 *
 * <p>A session that awaits answers also leaves a gateway whose heartbeats take twice as long as
 * those of the other gateways and 100 ms more, for 2 to 6 s. It awaits its outstanding results for
 * up to 1 s, sends the rest again at a faster gateway, and stays away for 30 s. These times double
 * with each further move within 10 minutes, up to 16 times. The timeouts and cancel-on-disconnect
 * prevent such a move as they prevent a return.
 *
 * <p>While a session is away from its preferred gateway, it tries a logon there every 5 to 10 s, on
 * a separate connection. At 1,000 requests/s it needs a second success 2 s later, and 2 s more for
 * each doubling of that rate. Then it awaits its outstanding results and reconnects there. New
 * requests wait meanwhile, and none fails. A session stays if the results take over 1 s, if {@code
 * requestTimeout} and {@code lastAttemptTimeout} add up to less than 2 s, or if it has
 * cancel-on-disconnect, whose grace period a reconnect could exceed.
 *
 * <p>A cancel-on-disconnect session whose new connection is silent for 400 ms also tries the other
 * gateways, one every 400 ms, and logs on at the first that answers.
 *
 * <p>In a {@code SessionGroup} with a cancel-on-disconnect session, listeners take turns of 100 ms,
 * and a reconnect does not wait for their backlogs. If such a session's own backlog delays the
 * answer to a heartbeat by 1 s, it logs on a second time, at the next gateway. That connection
 * carries only heartbeats, keeps the orders live if the first gateway falls silent, and closes 5 s
 * after the backlog has ended.
 *
 * <p>A gateway can list a row of its instrument file that no shard has, until that row's shard
 * answers. A session adopts the corrected listing at its next logon, once the shards have confirmed
 * it. Pending requests for the removed instrument get a non-final result. Its market data resumes
 * once the symbol is listed again.
 *
 * <h2>Unlisted instruments and firms</h2>
 *
 * <p>A gateway can learn of an added instrument or firm late. So if a request names one that the
 * client does not know, the client first asks the venue to confirm its list, or to store the
 * rejection. The request waits meanwhile. So does a later mass cancel of all instruments, and every
 * request after that mass cancel. {@code confirmListing()} asks for the confirmation directly.
 *
 * <p>{@code setSymbolResolver} lets requests spell symbols differently, such as in lower case. It
 * also applies to the confirmed list.
 *
 * <h2>Stored cursors</h2>
 *
 * <p>A cursor of release 0.2.0 or earlier names no cluster, and is refused until you call {@code
 * ReportCursor.withOrigin} with the {@code cluster_id} of the cluster that produced it.
 *
 * <h2>Timeouts and limits</h2>
 *
 * <ul>
 *   <li>{@code requestTimeout} also bounds the first connect. With {@code strictOrder}, it starts
 *       again whenever an earlier request is decided.
 *   <li>A gateway answers within 5 s, unless the shard is still answering earlier requests.
 *   <li>Cancels may exceed {@code maxPendingPerShard} by a quarter. If it is above 16,384, the
 *       further requests wait in the client.
 *   <li>A heartbeat follows a silence of a quarter of {@code heartbeatTimeout}, or of half while
 *       nothing is pending.
 * </ul>
 *
 * <h2>Added and removed gateways</h2>
 *
 * <p>A session learns of added and removed gateways, and an added one becomes the preferred gateway
 * of an equal share of the sessions. If the credential's {@code gateways} lists only some of the
 * cluster's, the session uses those and the ones added later, until one of its own is removed. It
 * then uses all, as it does if it lists an unknown one. A session that knows no gateway by its
 * advertised address, as behind a proxy, or whose group is from {@code
 * SessionGroup.createWithFixedGateways}, keeps its list. The credential file is never rewritten.
 *
 * <h2>The allocation-free API</h2>
 *
 * <p>A request for an unlisted ID waits as one for an unlisted symbol does. Requests submitted
 * during one loop iteration leave in one write. The sessions of a busy loop write in turn, and
 * {@code ClientSession.requestRunBeforeWrite} lets an application submit a session's requests
 * together at its turn, which costs the fewest cache misses. A request that must wait in the
 * session is allocated on the heap; {@code isWritable(shard)} tells whether it would. The sessions
 * of a group reconnect at 1,000 a second, the busiest first.
 */
package com.rivanne.client;
