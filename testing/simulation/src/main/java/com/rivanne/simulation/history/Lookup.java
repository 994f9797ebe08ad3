package com.rivanne.simulation.history;

import com.rivanne.protocol.wire.QueryResult;
import java.util.List;

/**
 * An answered query for the outcome of the request with {@code key}.
 *
 * @param seenSequence the shard's highest report sequence that any client had received at the start
 */
public record Lookup(
    Request.Key key,
    long seenSequence,
    long startTimeNs,
    long endTimeNs,
    List<QueryResult.Match> matches) {}
