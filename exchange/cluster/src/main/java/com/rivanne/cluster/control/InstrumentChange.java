package com.rivanne.cluster.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;

/**
 * A change of an instrument between two trading days. The constructors throw {@link
 * IllegalArgumentException} with a message for the operator.
 *
 * @param id chosen by the operator. An instrument has at most one change with it.
 * @param day the first trading day with the new terms
 */
public record InstrumentChange(String id, int day, Terms terms) {
  public InstrumentChange {
    if (!ClientOrderId.isValid(id)) {
      throw new IllegalArgumentException(
          "the ID '%s' is not 1 to %d printable ASCII characters"
              .formatted(id, ClientOrderId.MAX_LENGTH));
    }
    checkRange("the day", day, Limits.MAX_TRADING_DAY);
  }

  /** What changes. Its text is that of command output. */
  public sealed interface Terms {}

  /** {@code tickSize} is in units of 0.0001. */
  public record TickChange(long tickSize) implements Terms {
    private static final int TYPE = 0;

    public TickChange {
      checkRange("tickSize", tickSize, Limits.MAX_PRICE);
    }

    @Override
    public String toString() {
      return "tick size " + Prices.formatUnits(tickSize);
    }
  }

  /** Ends trading for good. The ID and the balances stay. */
  public record Delisting() implements Terms {
    private static final int TYPE = 1;

    @Override
    public String toString() {
      return "delisting";
    }
  }

  /**
   * Gives {@code newShares} for {@code oldShares}.
   *
   * @param venueAccount the firm that takes what truncation leaves
   */
  public record Split(int newShares, int oldShares, int venueAccount) implements Terms {
    public static final int MAX_SHARES = 10_000;

    private static final int TYPE = 2;

    public Split {
      checkRange("each number of the ratio", newShares, MAX_SHARES);
      checkRange("each number of the ratio", oldShares, MAX_SHARES);
      checkRange("the venue account", venueAccount, ClusterConfig.MAX_FIRM_COUNT);
      if (newShares == oldShares) {
        throw new IllegalArgumentException(
            "the ratio " + newShares + ":" + oldShares + " changes nothing");
      }
    }

    private static Split readFrom(ByteReader reader) {
      return new Split(reader.readVarInt(), reader.readVarInt(), reader.readVarInt());
    }

    private void writeTo(ByteWriter writer) {
      writer.writeVarInt(newShares);
      writer.writeVarInt(oldShares);
      writer.writeVarInt(venueAccount);
    }

    @Override
    public String toString() {
      return "split " + newShares + ":" + oldShares + " with venue account " + venueAccount;
    }
  }

  static InstrumentChange readFrom(ByteReader reader) {
    try {
      return new InstrumentChange(reader.readString(), reader.readVarInt(), readTerms(reader));
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("invalid instrument change: " + exception.getMessage());
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(id);
    writer.writeVarInt(day);
    switch (terms) {
      case TickChange(long tickSize) -> {
        writer.writeByte(TickChange.TYPE);
        writer.writeVarLong(tickSize);
      }
      case Delisting _ -> writer.writeByte(Delisting.TYPE);
      case Split split -> {
        writer.writeByte(Split.TYPE);
        split.writeTo(writer);
      }
    }
  }

  private static Terms readTerms(ByteReader reader) {
    int type = reader.readByte();
    return switch (type) {
      case TickChange.TYPE -> new TickChange(reader.readVarLong());
      case Delisting.TYPE -> new Delisting();
      case Split.TYPE -> Split.readFrom(reader);
      default -> throw new MalformedDataException("unknown instrument change type " + type);
    };
  }

  private static void checkRange(String name, long value, long max) {
    if (value < 1 || value > max) {
      throw new IllegalArgumentException(name + " must be from 1 to " + max + ", found " + value);
    }
  }
}
