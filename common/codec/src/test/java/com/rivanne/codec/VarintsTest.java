package com.rivanne.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class VarintsTest {
  @Property(tries = 100, seed = "1")
  void shouldWriteAndReadLeb128OfEveryLength(@ForAll long bits) {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      long value = bits >>> shift;
      byte[] expected = encodeByteByByte(value);
      ByteWriter writer = new ByteWriter(0);

      writer.writeVarLong(value);

      assertThat(writer.toByteArray()).isEqualTo(expected);
      // With and without room for a whole word.
      for (int arrayLength : new int[] {expected.length, 16}) {
        byte[] padded = Arrays.copyOf(expected, arrayLength);
        Arrays.fill(padded, expected.length, arrayLength, (byte) 0x55);
        ByteReader reader = new ByteReader(padded, 0, expected.length);
        assertThat(reader.readVarLong()).isEqualTo(value);
        assertThat(reader.getRemaining()).isZero();
      }
    }
  }

  @Property(tries = 10, seed = "2")
  void shouldNotReadPastTheLimit(@ForAll long bits) {
    for (int shift = 0; shift < Long.SIZE; shift++) {
      byte[] encoded = encodeByteByByte(bits >>> shift);
      ByteReader reader = new ByteReader(Arrays.copyOf(encoded, 16), 0, encoded.length - 1);

      assertThatThrownBy(reader::readVarLong).isInstanceOf(MalformedDataException.class);
    }
  }

  @Property(tries = 5, seed = "4")
  void shouldWriteAndReadPairsAsTwoVarints(@ForAll long bits) {
    for (int shifts = 0; shifts < Long.SIZE * Long.SIZE; shifts++) {
      long first = bits >>> (shifts / Long.SIZE);
      long second = ~bits >>> (shifts % Long.SIZE);
      ByteWriter expected = new ByteWriter();
      expected.writeBytes(encodeByteByByte(first));
      expected.writeBytes(encodeByteByByte(second));
      ByteWriter writer = new ByteWriter(0);

      writer.writeVarLongPair(first, second);

      assertThat(writer.toByteArray()).isEqualTo(expected.toByteArray());
      ByteReader reader = new ByteReader(expected.getArray(), 0, expected.getLength());
      assertThat(reader.readVarLongPair()).isEqualTo(first);
      assertThat(reader.getSecondValue()).isEqualTo(second);
      assertThat(reader.getRemaining()).isZero();
      reader.wrap(expected.getArray(), 0, expected.getLength() - 1);
      assertThatThrownBy(reader::readVarLongPair).isInstanceOf(MalformedDataException.class);
    }
  }

  @Property(seed = "3")
  void shouldMoveTheSameBitsOnEveryPlatform(@ForAll long bits) {
    long valueBits = ~Varints.CONTINUATION_FLAGS;

    assertThat(Varints.spreadByShifts(bits)).isEqualTo(Long.expand(bits, valueBits));
    assertThat(Varints.gatherByShifts(bits)).isEqualTo(Long.compress(bits, valueBits));
  }

  private static byte[] encodeByteByByte(long value) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    long remainingBits = value;
    for (; remainingBits >>> 7 != 0; remainingBits >>>= 7) {
      bytes.write((int) remainingBits | 0x80);
    }
    bytes.write((int) remainingBits);
    return bytes.toByteArray();
  }
}
