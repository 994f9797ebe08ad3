package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.OptionalInt;

/**
 * Asks for the reversal of a fill, and gets a {@link BustOutcome}. It needs no revision of the
 * controls, because a delayed copy can undo nothing. The leader logs it together with the fill.
 *
 * @param sequence the number of the fill within its instrument
 * @param commandId random, and equal in all attempts of one command
 */
public record BustTrade(int instrumentId, long sequence, String reason, long commandId)
    implements ShardCommand {
  public static final int MAX_REASON_LENGTH = 500;

  static final int TYPE = 30;

  public BustTrade {
    checkArguments(sequence, reason);
  }

  /**
   * Throws {@link IllegalArgumentException} with a message that starts with the argument's name.
   */
  public static void checkArguments(long sequence, String reason) {
    if (sequence < 1) {
      throw new IllegalArgumentException("sequence must be at least 1, found " + sequence);
    }
    int length = reason.codePointCount(0, reason.length());
    if (reason.isBlank()) {
      throw new IllegalArgumentException("reason is empty");
    }
    if (length > MAX_REASON_LENGTH) {
      throw new IllegalArgumentException(
          "reason has " + length + " characters, but may have at most " + MAX_REASON_LENGTH);
    }
    OptionalInt control = reason.chars().filter(Character::isISOControl).findFirst();
    if (control.isPresent()) {
      throw new IllegalArgumentException(
          "reason must be one line of text, but has the control character U+%04X"
              .formatted(control.getAsInt()));
    }
  }

  static BustTrade readFrom(ByteReader reader) {
    return new BustTrade(
        reader.readVarInt(), reader.readVarLong(), reader.readString(), reader.readLong());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeByte(TYPE);
    writer.writeVarInt(instrumentId);
    writer.writeVarLong(sequence);
    writer.writeString(reason);
    writer.writeLong(commandId);
  }
}
