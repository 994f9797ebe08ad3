package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PendingHandshakesTest {
  @Test
  void shouldCloseOldestChannelThatHasNotCompletedTls() {
    PendingHandshakes handshakes = new PendingHandshakes(2);
    List<EmbeddedChannel> channels = Stream.generate(EmbeddedChannel::new).limit(4).toList();
    handshakes.addChannel(channels.get(0));
    channels.get(0).pipeline().fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
    channels.subList(1, 4).forEach(handshakes::addChannel);

    assertThat(channels).extracting(Channel::isOpen).containsExactly(true, false, true, true);
  }
}
