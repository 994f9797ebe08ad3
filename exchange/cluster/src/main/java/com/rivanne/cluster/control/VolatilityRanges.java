package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The terms of an instrument's volatility interruptions. Distances are in units of 0.01%.
 *
 * @param dynamicBasisPoints the range around the reference price
 * @param staticBasisPoints the range around the last auction price or close, or 0 for none
 * @param durationEpochs the least duration of a volatility auction, and of an extension
 * @param randomEpochs the most that a secret random choice adds to that
 */
public record VolatilityRanges(
    int dynamicBasisPoints, int staticBasisPoints, int durationEpochs, int randomEpochs) {
  public static final int DEFAULT_DURATION_EPOCHS = 1_200;
  public static final int DEFAULT_RANDOM_EPOCHS = 300;

  /** One day. */
  public static final int MAX_EPOCHS = 864_000;

  public VolatilityRanges {
    checkRange("dynamicBasisPoints", dynamicBasisPoints, 1, PriceBand.MAX_BASIS_POINTS);
    checkRange("staticBasisPoints", staticBasisPoints, 0, PriceBand.MAX_BASIS_POINTS);
    checkRange("durationEpochs", durationEpochs, 1, MAX_EPOCHS);
    checkRange("randomEpochs", randomEpochs, 0, MAX_EPOCHS);
  }

  /** Creates ranges whose auctions have the default duration. */
  public VolatilityRanges(int dynamicBasisPoints, int staticBasisPoints) {
    this(dynamicBasisPoints, staticBasisPoints, DEFAULT_DURATION_EPOCHS, DEFAULT_RANDOM_EPOCHS);
  }

  public static @Nullable VolatilityRanges readNullable(ByteReader reader) {
    return reader.readBoolean()
        ? new VolatilityRanges(
            reader.readVarInt(), reader.readVarInt(), reader.readVarInt(), reader.readVarInt())
        : null;
  }

  public static void writeNullable(ByteWriter writer, @Nullable VolatilityRanges ranges) {
    writer.writeBoolean(ranges != null);
    if (ranges != null) {
      writer.writeVarInt(ranges.dynamicBasisPoints);
      writer.writeVarInt(ranges.staticBasisPoints);
      writer.writeVarInt(ranges.durationEpochs);
      writer.writeVarInt(ranges.randomEpochs);
    }
  }

  static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(name + " " + value + " is outside " + min + ".." + max);
    }
  }
}
