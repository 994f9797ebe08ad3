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
 * <p>While a session is away from its preferred gateway, it tries a logon there every 5 to 10 s, on
 * a separate connection. Once that succeeds, it awaits its outstanding results and reconnects
 * there. New requests wait meanwhile, and none fails. A session stays if the results take over 1 s,
 * if {@code requestTimeout} and {@code lastAttemptTimeout} add up to less than 2 s, or if it has
 * cancel-on-disconnect, whose grace period a reconnect could exceed.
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
 */
package com.rivanne.client;
