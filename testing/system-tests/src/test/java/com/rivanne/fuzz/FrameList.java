package com.rivanne.fuzz;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Packs several frames into one fuzz input. They are joined by a separator, not preceded by
 * lengths, so that a mutation can lengthen one frame without destroying the following ones.
 */
final class FrameList implements Connection {
  private static final String SEPARATOR = "~|~";

  private final ByteWriter writer = new ByteWriter();

  /** Returns the frames that {@code sender} writes to its connection. */
  static byte[] recordFrames(Consumer<FrameList> sender) {
    FrameList frames = new FrameList();
    sender.accept(frames);
    return frames.writer.toByteArray();
  }

  static List<byte[]> splitFrames(byte[] input) {
    return Pattern.compile(SEPARATOR, Pattern.LITERAL)
        .splitAsStream(new String(input, StandardCharsets.ISO_8859_1))
        .map(frame -> frame.getBytes(StandardCharsets.ISO_8859_1))
        .toList();
  }

  static void sendFrames(byte[] input, Connection connection) {
    for (byte[] frame : splitFrames(input)) {
      connection.beginFrame().writeBytes(frame);
      connection.endFrame();
    }
  }

  /** Passes each frame to {@code decoder}, which may throw only {@link MalformedDataException}. */
  static void decodeFrames(byte[] input, Consumer<ByteReader> decoder) {
    for (byte[] frame : splitFrames(input)) {
      try {
        decoder.accept(new ByteReader(frame));
      } catch (MalformedDataException _) {
        // The specified refusal.
      }
    }
  }

  void addFrame(Consumer<ByteWriter> encoder) {
    encoder.accept(beginFrame());
    endFrame();
  }

  @Override
  public ByteWriter beginFrame() {
    return writer;
  }

  @Override
  public void endFrame() {
    writer.writeBytes(SEPARATOR.getBytes(StandardCharsets.ISO_8859_1));
  }

  @Override
  public int getPeerNodeId() {
    return NO_NODE;
  }

  @Override
  public long getQueuedBytes() {
    return 0;
  }

  @Override
  public void setReadingEnabled(boolean enabled) {}

  @Override
  public void close() {}
}
