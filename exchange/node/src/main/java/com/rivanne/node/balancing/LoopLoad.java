package com.rivanne.node.balancing;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;

/**
 * What one event loop did in about the last second.
 *
 * @param busyShare the fraction of the time that it worked
 * @param meanWeight the weight of its shards meanwhile, with the cost of leading
 */
record LoopLoad(double busyShare, double meanWeight) {
  private static final double SHARE_SCALE = 1e4;
  // Near saturation a loop makes larger batches, and its busy share hides the rest of its demand.
  private static final double SATURATION_SHARE = 0.85;

  static LoopLoad readFrom(ByteReader reader) {
    return new LoopLoad(reader.readVarInt() / SHARE_SCALE, (double) reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt((int) (busyShare * SHARE_SCALE));
    writer.writeVarLong(Math.round(meanWeight));
  }

  /** Returns the fraction of a CPU that the loop's shards need. */
  double estimateDemand() {
    return busyShare + Math.max(0, busyShare - SATURATION_SHARE);
  }

  /** Returns a moving average in which {@code sample} has {@code sampleShare}. */
  LoopLoad addSample(LoopLoad sample, double sampleShare) {
    return new LoopLoad(
        busyShare + sampleShare * (sample.busyShare - busyShare),
        meanWeight + sampleShare * (sample.meanWeight - meanWeight));
  }
}
