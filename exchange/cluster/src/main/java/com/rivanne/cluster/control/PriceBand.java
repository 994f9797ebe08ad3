package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import org.jspecify.annotations.Nullable;

/**
 * The terms of an instrument's price band.
 *
 * @param referencePrice in units of 0.0001, or {@link Prices#NONE} for the last trade's price
 * @param basisPoints the distance of each limit from the reference, in units of 0.01%
 * @param followsTrades whether each later trade moves the reference
 */
public record PriceBand(long referencePrice, int basisPoints, boolean followsTrades) {
  public static final int MAX_BASIS_POINTS = 100_000;
  private static final long BASIS_POINTS_PER_WHOLE = 10_000;

  public PriceBand {
    boolean validReference =
        Limits.isValidPrice(referencePrice) || (referencePrice == Prices.NONE && followsTrades);
    if (!validReference || basisPoints < 1 || basisPoints > MAX_BASIS_POINTS) {
      throw new IllegalArgumentException(
          "invalid band: referencePrice " + referencePrice + ", basisPoints " + basisPoints);
    }
  }

  public static @Nullable PriceBand readNullable(ByteReader reader) {
    return reader.readBoolean()
        ? new PriceBand(reader.readVarLong(), reader.readVarInt(), reader.readBoolean())
        : null;
  }

  public static void writeNullable(ByteWriter writer, @Nullable PriceBand band) {
    writer.writeBoolean(band != null);
    if (band != null) {
      writer.writeVarLong(band.referencePrice);
      writer.writeVarInt(band.basisPoints);
      writer.writeBoolean(band.followsTrades);
    }
  }

  /** Returns the lowest price of this band around {@code reference}. */
  public long computeLowerPrice(long reference) {
    return Math.max(Limits.MIN_PRICE, reference - computeDistance(reference, basisPoints));
  }

  /** Returns the highest price of this band around {@code reference}. */
  public long computeUpperPrice(long reference) {
    return Math.min(Limits.MAX_PRICE, reference + computeDistance(reference, basisPoints));
  }

  public PriceBand withReferencePrice(long value) {
    return new PriceBand(value, basisPoints, followsTrades);
  }

  /** Returns {@code basisPoints} of {@code reference}, rounded down. */
  public static long computeDistance(long reference, int basisPoints) {
    return reference * basisPoints / BASIS_POINTS_PER_WHOLE;
  }
}
