package com.rivanne.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramingTest {
  private static final int MAX_FRAME_BYTES = 1000;
  private static final int RETAINED_BYTES = 128;

  @Property(seed = "1", tries = 300)
  void shouldDecodeFramesForAnyReadSize(
      @ForAll @Size(max = 20) List<byte[]> frames,
      @ForAll @IntRange(min = 1, max = 600) int readBytes) {
    FrameEncoder encoder = new FrameEncoder(RETAINED_BYTES);
    for (byte[] frame : frames) {
      encoder.beginFrame().writeBytes(frame);
      encoder.endFrame();
    }
    FrameDecoder decoder = new FrameDecoder(MAX_FRAME_BYTES, RETAINED_BYTES);
    List<byte[]> decoded = new ArrayList<>();
    for (int offset = 0; offset < encoder.getLength(); offset += readBytes) {
      int byteCount = Math.min(readBytes, encoder.getLength() - offset);
      decoder.getBuffer().writeBytes(encoder.getArray(), offset, byteCount);
      for (ByteReader frame = decoder.pollFrame(); frame != null; frame = decoder.pollFrame()) {
        decoded.add(frame.readBytes(frame.getRemaining()));
      }
    }
    assertThat(decoded).containsExactlyElementsOf(frames);
  }

  @ParameterizedTest
  @ValueSource(ints = {MAX_FRAME_BYTES + 1, Integer.MAX_VALUE, -1})
  void shouldRefuseOversizedFrameFromItsHeader(int payloadBytes) {
    FrameDecoder decoder = new FrameDecoder(MAX_FRAME_BYTES, RETAINED_BYTES);
    decoder.getBuffer().writeInt(payloadBytes);
    assertThatThrownBy(decoder::pollFrame).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void shouldExtendOnlyAnAdjacentFrameWithTheSameHeader() {
    FrameEncoder encoder = new FrameEncoder(RETAINED_BYTES);
    for (long header : new long[] {7, 7, 8, 0, 8}) {
      (header == 0 ? encoder.beginFrame() : encoder.beginOrExtendFrame(header)).writeByte(0xEE);
      encoder.endFrame();
    }

    assertThat(HexFormat.of().formatHex(encoder.getArray(), 0, encoder.getLength()))
        .isEqualToIgnoringWhitespace(
            """
            0a000000 0700000000000000 ee ee
            09000000 0800000000000000 ee
            01000000 ee
            09000000 0800000000000000 ee
            """);
  }

  @Test
  void shouldRefuseNestedFrames() {
    FrameEncoder encoder = new FrameEncoder(RETAINED_BYTES);
    encoder.beginFrame();
    assertThatThrownBy(encoder::beginFrame).isInstanceOf(IllegalStateException.class);
  }
}
