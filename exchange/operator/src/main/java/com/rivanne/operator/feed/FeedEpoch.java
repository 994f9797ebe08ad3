package com.rivanne.operator.feed;

import java.util.List;

/**
 * One settled epoch, with all rows of the firms that a reader asked for.
 *
 * @param endOfDay whether it is the last epoch of {@code day}
 * @param rowChunks each in the encoding of {@code NetsReader}; none for an epoch without rows
 */
public record FeedEpoch(long epoch, int day, boolean endOfDay, List<byte[]> rowChunks) {}
