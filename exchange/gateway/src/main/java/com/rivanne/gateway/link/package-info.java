/**
 * A gateway's links to the matching nodes, and the tracking of shard leaders.
 *
 * <h2>Leaders</h2>
 *
 * <p>Leaders announce themselves on every link, and the highest term wins. A leader is
 * <em>unreachable</em> once a ping of its link has been unanswered for 1 s ({@code MatchingLink}).
 */
package com.rivanne.gateway.link;
