/**
 * Queues and forwards requests, queries and checkpoint swaps, and returns their results.
 *
 * <h2>The result of an attempt</h2>
 *
 * <p>Each attempt gets exactly one result.
 *
 * <table>
 *   <caption>The result of an attempt</caption>
 *   <tr><th>Situation<th>Result<th>Reason
 *   <tr><td>The shard answered<td>the shard's<td>the shard's
 *   <tr><td>The shard answered {@code busy} to a resent copy<td>{@code unknown}<td>{@code timeout}
 *   <tr><td>On arrival: a queue limit is reached, the shard is overloaded, or the expected wait
 *       exceeds 3.5 s, or 8 s for a sender that retries in order<td>{@code busy}<td>{@code
 *       gateway_queue_full}
 *   <tr><td>Not forwarded for 5 s. For a sender that retries in order, the shard must also have
 *       answered nothing for 5 s.<td>{@code busy}<td>{@code gateway_queue_full}
 *   <tr><td>No reachable leader for 1 s, and no leader took the request<td>{@code
 *       unavailable}<td>{@code no_leader}
 *   <tr><td>No reachable leader for 1 s, and a leader may have taken it<td>{@code
 *       unknown}<td>{@code timeout}
 *   <tr><td>Forwarded, 5 s old, and the shard has answered nothing for 5 s<td>{@code
 *       unknown}<td>{@code timeout}
 * </table>
 *
 * <h2>After a refusal</h2>
 *
 * <p>After any {@code gateway_queue_full}, the gateway also refuses the session's requests that
 * require the refused one as their predecessor, so they cost the shard nothing. This includes
 * cancels.
 */
package com.rivanne.gateway.request;
