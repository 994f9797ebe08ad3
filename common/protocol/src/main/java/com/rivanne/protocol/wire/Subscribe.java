package com.rivanne.protocol.wire;

import com.rivanne.protocol.FirmSet;
import java.util.Arrays;

/**
 * Starts a connection's report stream. The gateway resolves each {@link #FROM_NOW} position by
 * sending a progress or an epoch-settled message before anything that follows that position.
 *
 * @param topicMask a set of {@code ReportTopic} masks
 * @param reportSequences for each shard, the sequence after which reports start
 * @param settledEpoch the epoch after which nets start
 * @param acceptsPacked whether the gateway may send {@link PackedReport}s and {@link PackedNets}
 * @param acceptsTimes false for schema version 0, whose packed reports end without a time
 */
public record Subscribe(
    FirmSet firms,
    int topicMask,
    long[] reportSequences,
    long settledEpoch,
    boolean acceptsPacked,
    boolean acceptsTimes) {
  public static final long FROM_NOW = -1;

  /** Stands for the start of the first trading day that is not archived. */
  public static final long FROM_OLDEST = -2;

  /** Creates a subscription whose reports and nets come as plain SBE messages. */
  public Subscribe(FirmSet firms, int topicMask, long[] reportSequences, long settledEpoch) {
    this(firms, topicMask, reportSequences, settledEpoch, false, true);
  }

  /** Returns whether the subscription continues after some report or epoch. */
  public boolean hasCursor() {
    return settledEpoch > 0 || Arrays.stream(reportSequences).anyMatch(sequence -> sequence > 0);
  }
}
