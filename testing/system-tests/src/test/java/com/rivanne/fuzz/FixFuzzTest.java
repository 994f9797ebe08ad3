package com.rivanne.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.fix.FixLayers;
import com.rivanne.fix.FixLink;
import com.rivanne.fix.FixSession;
import com.rivanne.fix.venue.Venue;
import com.rivanne.protocol.OrderIds;
import com.rivanne.testkit.FixText;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.DataDictionary;
import quickfix.Message;
import quickfix.field.OrderID;

class FixFuzzTest {
  private static final DataDictionary DICTIONARY =
      assertDoesNotThrow(() -> new DataDictionary("FIX44.xml"));

  static Stream<Object> createSessions() {
    return Seeds.addMutations(
        """
        35=A|34=1|98=0|108=30|789=1|554=first|7001=1|7002=900|7003=OLDEST|7004=NONE|
        35=D|34=2|11=a|1=1|55=RV|54=1|40=2|44=0.01|38=9|59=0|60=20270101-00:00:00|453=1|448=T|452=11|
        35=G|34=3|97=Y|11=b|41=a|55=RV|54=1|40=2|44=2|38=8|18=6|60=20270101-00:00:00|
        35=H|34=4|11=a|55=RV|54=1|790=q|
        35=F|34=7|11=c|41=b|55=RV|54=1|38=8|60=20270101-00:00:00|
        35=4|34=5|43=Y|122=20200101-00:00:00|123=Y|36=7|
        35=q|34=8|11=d|530=1|55=RV|54=1|60=20270101-00:00:00|
        35=1|34=9|112=t|
        35=2|34=10|7=1|16=0|
        35=0|34=11|112=2|
        35=5|34=12|
        """);
  }

  /** Without a cluster, this target is much faster than the next. */
  @MethodSource("createSessions")
  @FuzzTest
  void shouldProcessOrRefuseEveryFixMessage(byte[] input) {
    if (input.length > 0) {
      FixLayers.processMessages(encodeMessages(input));
    }
  }

  @MethodSource("createSessions")
  @FuzzTest
  void shouldSendOnlyValidFixMessagesOfOwnFirm(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    Venue venue = cluster.createFixVenue();
    FixSession session =
        cluster.awaitValue(
            CompletableFuture.supplyAsync(
                () -> new FixSession(venue, new ValidatingLink()), venue.loop()));
    for (String message : encodeMessages(input)) {
      venue.loop().execute(() -> session.onMessage(message));
      cluster.runFor(Duration.ofMillis(30));
    }
    venue.loop().execute(session::close);
    cluster.assertStillServing();
  }

  static Stream<Object> createStreams() {
    return Seeds.addMutations("8=FIX.4.4|9=005|35=0|10=163|".replace('|', '\u0001').repeat(2));
  }

  @MethodSource("createStreams")
  @FuzzTest
  void shouldFindSameFixMessagesAtAnyReadSize(byte[] input) {
    assertThat(splitStream(input, 3)).isEqualTo(splitStream(input, input.length));
  }

  /** Each line is a message without its framing, its CompIDs and its SendingTime. */
  private static List<String> encodeMessages(byte[] input) {
    return new String(input, ISO_8859_1)
        .lines()
        .map(line -> FixText.encodeMessage(line.replaceFirst("\\|", "|49=ACME|56=RIVANNE|")))
        .toList();
  }

  private static List<Object> splitStream(byte[] stream, int readBytes) {
    EmbeddedChannel channel = FixLayers.createFramingChannel();
    try {
      for (int offset = 0; offset < stream.length; offset += readBytes) {
        channel.writeInbound(
            Unpooled.copiedBuffer(stream, offset, Math.min(readBytes, stream.length - offset)));
      }
    } catch (CorruptedFrameException exception) {
      channel.inboundMessages().add(exception.getMessage());
    }
    List<Object> messages = List.copyOf(channel.inboundMessages());
    channel.pipeline().removeFirst();
    channel.finishAndReleaseAll();
    return messages;
  }

  private static final class ValidatingLink implements FixLink {
    @Override
    public void sendMessage(String text) {
      Message message = assertDoesNotThrow(() -> new Message(text, DICTIONARY), text);
      assertDoesNotThrow(() -> DICTIONARY.validate(message), text);
      // The shard's first order belongs to firm 2.
      assertThat(message.getOptionalString(OrderID.FIELD).orElse(""))
          .isNotEqualTo(Long.toString(OrderIds.createOrderId(0, 1)));
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public void setReadingEnabled(boolean enabled) {}

    @Override
    public void close() {}
  }
}
