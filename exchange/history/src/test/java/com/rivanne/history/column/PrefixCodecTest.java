package com.rivanne.history.column;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.ClientOrderId;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrefixCodecTest {
  private static final int BASE_OFFSET = 3;
  private static final String LONGEST_TEXT = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMN";

  private final PrefixCodec codec = new PrefixCodec();
  private final long[] base = new long[BASE_OFFSET + ClientOrderId.TEXT_WORD_COUNT];

  @Test
  void shouldRoundTripEveryPrefixAndLength() {
    for (int baseLength = 1; baseLength <= ClientOrderId.MAX_LENGTH; baseLength++) {
      ClientOrderId.of(LONGEST_TEXT.substring(0, baseLength)).copyTextWords(base, BASE_OFFSET);
      for (int length = 1; length <= ClientOrderId.MAX_LENGTH; length++) {
        for (int prefixLength = 0; prefixLength <= length; prefixLength++) {
          String text = LONGEST_TEXT.substring(0, prefixLength) + "-".repeat(length - prefixLength);
          int omittedCount = Math.max(0, Math.min(prefixLength, baseLength) - 1);

          assertThat(assertRoundTrip(ClientOrderId.of(text))).hasSize(1 + length - omittedCount);
        }
      }
    }
  }

  @Test
  void shouldRoundTripNumbersAndTextThatStartsLikeOne() {
    ClientOrderId.of("12345x").copyTextWords(base, BASE_OFFSET);

    assertThat(assertRoundTrip(ClientOrderId.of(12_345))).hasSize(3);
    assertThat(assertRoundTrip(ClientOrderId.of(Long.MAX_VALUE))).hasSize(10);
    assertThat(assertRoundTrip(ClientOrderId.of("12345y"))).hasSize(3);
  }

  @Test
  void shouldStoreEachFormOfAUuidIn17Bytes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 1000; count++) {
      String uuid = new UUID(random.nextLong(), random.nextLong()).toString();
      for (String text : List.of(uuid, uuid.replace("-", ""))) {
        assertThat(assertRoundTrip(ClientOrderId.of(text))).hasSize(17);
        assertThat(assertRoundTrip(ClientOrderId.of(text.toUpperCase(Locale.ROOT)))).hasSize(17);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "123e4567-e89b-12d3-a456-426614174000",
        "123E4567E89B12D3A456426614174000",
        "00000000000000000000000000000000"
      })
  void shouldRoundTripAUuidWithAnyCharacterReplaced(String uuid) {
    for (int index = 0; index < uuid.length(); index++) {
      for (char character = ' '; character <= '~'; character++) {
        StringBuilder text = new StringBuilder(uuid);
        text.setCharAt(index, character);

        assertRoundTrip(ClientOrderId.of(text));
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0000, numeric client order ID 0 is not positive",
    "412878, prefix length 40 plus suffix length 1 is outside 1..40",
    "4000, prefix length 0 plus suffix length 0 is outside 1..40",
    "29, prefix length 0 plus suffix length 41 is outside 1..40"
  })
  void shouldRefuseMalformedBytes(String hex, String expectedMessage) {
    ClientOrderId.of("abc").copyTextWords(base, BASE_OFFSET);
    ByteReader source = new ByteReader(HexFormat.of().parseHex(hex));

    assertThatThrownBy(() -> codec.readId(source, base, BASE_OFFSET, new ClientOrderId()))
        .isInstanceOf(MalformedDataException.class)
        .hasMessage(expectedMessage);
  }

  private byte[] assertRoundTrip(ClientOrderId id) {
    ByteWriter encoded = new ByteWriter();
    codec.writeId(id, base, BASE_OFFSET, encoded);
    // Near an end of its array, the suffix is read from a copy.
    for (int margin : new int[] {0, 7, ClientOrderId.MAX_LENGTH}) {
      byte[] bytes = new byte[encoded.getLength() + 2 * margin];
      Arrays.fill(bytes, (byte) '?');
      System.arraycopy(encoded.getArray(), 0, bytes, margin, encoded.getLength());
      ByteReader source = new ByteReader(bytes, margin, encoded.getLength());
      ClientOrderId decoded = new ClientOrderId();
      codec.readId(source, base, BASE_OFFSET, decoded);
      assertThat(decoded).isEqualTo(id);
      assertThat(source.hasRemaining()).isFalse();
    }
    return encoded.toByteArray();
  }
}
