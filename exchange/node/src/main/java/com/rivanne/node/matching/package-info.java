/**
 * Runs a shard on a matching node: admits its gateways' requests, and returns results and reports.
 *
 * <h2>Lagging voters</h2>
 *
 * <p>Besides the limit of {@code FlowControl}, requests wait outside the log while every majority
 * needs a voter that has over 3 s of entries to apply at its recent rate. A slow follower beside a
 * dead one then limits its own shard, and settlement stays within its window.
 */
package com.rivanne.node.matching;
