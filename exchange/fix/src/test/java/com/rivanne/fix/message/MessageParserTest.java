package com.rivanne.fix.message;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

class MessageParserTest {
  @ParameterizedTest
  @ValueSource(ints = {CustomTags.FIRM, CustomTags.SELF_TRADE_PREVENTION, CustomTags.TRADING_DAY})
  void shouldFindEveryCustomTagBehindGroup(int tag) throws Exception {
    String body =
        "35=D|34=2|49=A|52=20270101-00:00:00|56=B|11=a|453=1|448=p|447=D|452=1|" + tag + "=3|";
    String text = ("8=FIX.4.4|9=" + body.length() + "|" + body).replace('|', '\u0001');

    Message message =
        MessageParser.parseMessage(text + "10=%03d\u0001".formatted(text.chars().sum() % 256));

    assertThat(message.getInt(tag)).isEqualTo(3);
  }
}
