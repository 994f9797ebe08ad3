package com.rivanne.fix.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FixFrameDecoderTest {
  private static final String MESSAGE = "8=FIX.4.4|9=0005|35=0|10=163|".replace('|', '\u0001');

  private final EmbeddedChannel channel = new EmbeddedChannel(new FixFrameDecoder());

  @Test
  void shouldFindMessagesAtEverySplit() {
    String stream = MESSAGE + MESSAGE;
    for (int index = 0; index < stream.length(); index++) {
      writeText(stream.substring(0, index));
      writeText(stream.substring(index));

      assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
      channel.inboundMessages().clear();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "9=5|35=A|,                 must start with 8=FIX.4.4",
    "8=FIX.4.4|9=4097,          at most 4096",
    "8=FIX.4.4|9=-1|,           must be a number",
    "8=FIX.4.4|9=000000000000,  must be a number",
    "8=FIX.4.4|9=2|35=A|10=000|, must count the bytes"
  })
  void shouldRefuseInvalidHeaderBeforeBody(String header, String expected) {
    assertThatThrownBy(() -> writeText(header.replace('|', '\u0001')))
        .hasMessageContaining(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "noise",
        "8=FIX.4.4|9=",
        "35=0|8=FIX.4.4|9=5|10=163|",
        "8=FIX.4.4|9=x|35=0|10=163|",
        "8=FIX.4.4|9=3|35=0|10=163|",
        "8=FIX.4.4|9=30|35=0|10=163|",
        "8=FIX.4.4|9=5|35=0|10=16|"
      })
  void shouldSkipGarbledMessageAtEverySplit(String garbled) {
    String stream = MESSAGE + garbled.replace('|', '\u0001') + MESSAGE + MESSAGE;
    for (int index = 0; index < stream.length(); index++) {
      writeText(stream.substring(0, index));
      writeText(stream.substring(index));

      assertThat(channel.inboundMessages())
          .containsExactly(MESSAGE, FixFrameDecoder.GARBLED_INPUT, MESSAGE, MESSAGE);
      channel.inboundMessages().clear();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", " ", "\0"})
  void shouldIgnorePaddingBetweenMessages(String padding) {
    writeText(MESSAGE + padding + MESSAGE);

    assertThat(channel.inboundMessages()).containsExactly(MESSAGE, MESSAGE);
  }

  private void writeText(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, StandardCharsets.ISO_8859_1));
  }
}
