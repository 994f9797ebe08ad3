package com.rivanne.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientOrderIdTest {
  private static final Comparator<String> LENGTH_THEN_BYTES =
      Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder());

  @Provide
  Arbitrary<String> generateIds() {
    return Arbitraries.oneOf(
        Arbitraries.strings().withCharRange(' ', '~').ofMinLength(1).ofMaxLength(40),
        Arbitraries.strings().withChars("019/:").ofMinLength(1).ofMaxLength(3),
        Arbitraries.strings().numeric().ofMinLength(18).ofMaxLength(20));
  }

  @Property(seed = "1", tries = 3000)
  void shouldOrderByLengthAndThenBytes(
      @ForAll("generateIds") String left, @ForAll("generateIds") String right) {
    ClientOrderId leftId = ClientOrderId.of(left);
    ClientOrderId rightId = ClientOrderId.of(right);

    assertThat(Integer.signum(leftId.compareTo(rightId)))
        .isEqualTo(Integer.signum(LENGTH_THEN_BYTES.compare(left, right)));
    assertThat(leftId.equals(rightId)).isEqualTo(left.equals(right));
    assertThat(new ClientOrderId()).isLessThan(leftId);
  }

  @Test
  void shouldKeepTextOfEveryLengthFromAnyPositionOfAnArray() {
    ClientOrderId id = ClientOrderId.of("~".repeat(ClientOrderId.MAX_LENGTH));
    for (int length = ClientOrderId.MAX_LENGTH; length >= 1; length--) {
      String text = "Az 9-~!x".repeat(5).substring(0, length);
      for (int trailingCount : new int[] {0, 1, ClientOrderId.MAX_LENGTH}) {
        byte[] source =
            ("\n" + text + "\n".repeat(trailingCount)).getBytes(StandardCharsets.US_ASCII);

        assertThat(id.setText(source, 1, length))
            .isEqualTo(ClientOrderId.of(text))
            .hasToString(text);
      }
    }
  }

  @Test
  void shouldOrderTextWordsAsIds() {
    List<String> texts = new ArrayList<>();
    for (int length = 1; length <= ClientOrderId.MAX_LENGTH; length++) {
      for (int index = 0; index < length; index += 3) {
        texts.add("a".repeat(index) + "~" + " ".repeat(length - index - 1));
      }
    }
    long[] words = new long[1 + ClientOrderId.TEXT_WORD_COUNT];
    for (String right : texts) {
      ClientOrderId.of(right).copyTextWords(words, 1);
      for (String left : texts) {
        assertThat(Integer.signum(ClientOrderId.of(left).compareTextWords(words, 1)))
            .isEqualTo(Integer.signum(LENGTH_THEN_BYTES.compare(left, right)));
      }
    }
  }

  @Property(seed = "2")
  void shouldDecodeIntoAReusedHolder(
      @ForAll("generateIds") String text, @ForAll("generateIds") String previousText) {
    ByteWriter writer = new ByteWriter();
    ClientOrderId.of(text).writeTo(writer);

    ClientOrderId decoded =
        ClientOrderId.of(previousText).readFrom(new ByteReader(writer.toByteArray()));

    assertThat(decoded).hasToString(text);
    assertThat(decoded.getHash()).isEqualTo(ClientOrderId.of(text).getHash());
    assertThat(ClientOrderId.of(previousText).copyFrom(decoded)).isEqualTo(decoded);
  }

  @Test
  void shouldHoldTextThatSpellsAPositiveLongAsThatNumber() {
    assertThat(ClientOrderId.of("7")).isEqualTo(ClientOrderId.of(7));
    assertThat(ClientOrderId.of("9223372036854775807").getNumber()).isEqualTo(Long.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"0", "007", "+7", "-7", " 7", "9223372036854775808", "18446744073709551617"})
  void shouldKeepOtherDigitsAsText(String text) {
    assertThat(ClientOrderId.of(text).isNumber()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a\tb", "é", "12345678901234567890123456789012345678901"})
  void shouldRefuseInvalidText(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> ClientOrderId.of(text));
  }

  @Test
  void shouldCheckEveryByteOfUntrustedText() {
    for (int index = 0; index < 19; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] source = "a ~a ~a ~a ~a ~a ~a".getBytes(StandardCharsets.US_ASCII);
        source[index] = (byte) value;
        ClientOrderId id = ClientOrderId.of("x".repeat(ClientOrderId.MAX_LENGTH));
        if (value >= ' ' && value <= '~') {
          ClientOrderId expected = ClientOrderId.of(new String(source, StandardCharsets.US_ASCII));
          assertThat(id.setText(source, 0, source.length))
              .isEqualTo(expected)
              .hasSameHashCodeAs(expected);
        } else {
          assertThatThrownBy(() -> id.setText(source, 0, source.length))
              .hasMessage("client order ID has the unprintable byte " + value);
        }
      }
    }
  }

  @Test
  void shouldKeepTheHashThatFilesDependOn() {
    assertThat(ClientOrderId.of(1).getHash()).isEqualTo(0x5692161D100B05E5L);
    assertThat(ClientOrderId.of("order-000001").getHash()).isEqualTo(0x2D5F77A939E481C2L);
  }
}
