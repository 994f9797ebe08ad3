package com.rivanne.fix.message;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Splits a byte stream into FIX messages, by their BodyLength. After the first message it skips
 * garbled input up to the next well-formed message, and emits {@link #GARBLED_INPUT} in its place.
 */
public final class FixFrameDecoder extends ByteToMessageDecoder {
  public static final String GARBLED_INPUT = "";
  static final int MAX_BODY_BYTES = 4096;

  private static final char SOH = '\u0001';
  // In these patterns '#' stands for a digit. The session checks the version.
  private static final String HEADER_PATTERN = "8=FIX.#.#" + SOH + "9=";
  private static final String TRAILER_PATTERN = SOH + "10=###" + SOH;
  // Engines pad BodyLength with zeros.
  private static final int MAX_HEADER_BYTES = HEADER_PATTERN.length() + 10;

  private boolean hasDecodedMessage;
  private boolean hasSkippedInput;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages) {
    if (!matchesAvailableBytes(input, 0, HEADER_PATTERN)) {
      skipGarbledByte(input, "a message must start with 8=FIX.4.4 and BodyLength");
      return;
    }
    int bodyBytes = 0;
    for (int index = HEADER_PATTERN.length(); index < input.readableBytes(); index++) {
      int value = input.getByte(input.readerIndex() + index);
      if (value == SOH) {
        readMessage(input, index + bodyBytes, messages);
        return;
      }
      if (!isDigit(value) || index >= MAX_HEADER_BYTES) {
        skipGarbledByte(input, "BodyLength must be a number");
        return;
      }
      bodyBytes = 10 * bodyBytes + value - '0';
      if (bodyBytes > MAX_BODY_BYTES) {
        // Skipping it would request the same message again without end.
        throw new CorruptedFrameException("BodyLength must be at most " + MAX_BODY_BYTES);
      }
    }
  }

  private void readMessage(ByteBuf input, int trailerOffset, List<Object> messages) {
    int messageBytes = trailerOffset + TRAILER_PATTERN.length();
    if (!matchesAvailableBytes(input, trailerOffset, TRAILER_PATTERN)) {
      skipGarbledByte(input, "BodyLength must count the bytes up to a three-digit CheckSum");
    } else if (input.readableBytes() >= messageBytes) {
      hasDecodedMessage = true;
      if (hasSkippedInput) {
        hasSkippedInput = false;
        messages.add(GARBLED_INPUT);
      }
      messages.add(input.readCharSequence(messageBytes, StandardCharsets.ISO_8859_1).toString());
    }
  }

  /** A garbled Logon is refused instead, because no later message would follow it. */
  private void skipGarbledByte(ByteBuf input, String requirement) {
    if (!hasDecodedMessage) {
      throw new CorruptedFrameException(requirement);
    }
    // Spaces and control characters alone, such as a line feed, cannot start an enclosing message.
    hasSkippedInput |= input.readUnsignedByte() > ' ';
  }

  private static boolean matchesAvailableBytes(ByteBuf input, int offset, String pattern) {
    int length = Math.min(pattern.length(), input.readableBytes() - offset);
    for (int index = 0; index < length; index++) {
      int value = input.getByte(input.readerIndex() + offset + index);
      char expected = pattern.charAt(index);
      if (expected == '#' ? !isDigit(value) : value != expected) {
        return false;
      }
    }
    return true;
  }

  private static boolean isDigit(int value) {
    return value >= '0' && value <= '9';
  }
}
