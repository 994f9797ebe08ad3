/**
 * Client sessions: their state, their share of the limits and their lifetime.
 *
 * <h2>Logon</h2>
 *
 * <p>Every shard's leader announces all added firms and instruments. A gateway that has just
 * started therefore accepts no logon until it has heard from one leader.
 *
 * <p>Every batch carries the highest epoch of a fill that the gateway has seen, so an order sent in
 * response to a fill never settles before it. A client presents its own highest fill epoch at
 * logon. The logon waits up to 1.5 s for a shard to report that epoch as open, and fails otherwise.
 * A fill received through one gateway does not order requests on a connection that is already open
 * to another.
 */
package com.rivanne.gateway.session;
