/**
 * The capacity of a gateway, its division among credentials, and the order rates of firms.
 *
 * <h2>Internal limits</h2>
 *
 * <p>Each limit is for one event loop.
 *
 * <table>
 *   <caption>Internal limits</caption>
 *   <tr><th>Limit<th>Value<th>Beyond it
 *   <tr><td>Forwarded and unanswered for one shard<td>32,768 requests or 512 batches<td>Requests
 *       wait
 *   <tr><td>Pages in flight<td>For each shard, one of 64 KiB for each subscription, which doubles up
 *       to 32 MiB and comes in frames of up to 1 MiB; one of up to 256 KiB for past nets; and one of 1 MiB for the newest nets<td>Subscriptions wait
 * </table>
 *
 * <h2>Order rates</h2>
 *
 * <p>Each shard tells the gateways its limit, and {@code firm limit} waits until they have
 * acknowledged it or are disconnected. The gateways tell each other every 100 ms how many requests
 * they have admitted, through the matching nodes if they cannot reach each other.
 */
package com.rivanne.gateway.limits;
