package com.rivanne.history;

import com.rivanne.history.index.IndexFilters;
import com.rivanne.history.index.KeyHasher;

/**
 * What another thread may read of a shard's keys while the shard applies entries.
 *
 * @param rangeCounters includes every counter with an ID that the index omits
 * @param log only for its stored blocks, from {@code firstBlock} on
 * @param lease covers those blocks and the segments of {@code filters}
 */
record CapturedKeys(
    KeyHasher hasher,
    IndexFilters filters,
    CounterFilter rangeCounters,
    EventLog log,
    long firstBlock,
    FileLease lease) {}
