package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.Channel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
  @Test
  void shouldKeepTheDefaultAlgorithmUnlessItIsBbr() {
    assumeTrue(Epoll.isAvailable());
    String hostDefault = readAlgorithmAndClose(new EpollSocketChannel());
    String expected = hostDefault.startsWith("bbr") ? "reno" : hostDefault;

    assertThat(readAlgorithmAndClose(Sockets.createChannel())).isEqualTo(expected);
    assertThat(readAlgorithmAndClose(Sockets.createServerChannel())).isEqualTo(expected);
  }

  private static String readAlgorithmAndClose(Channel channel) {
    String algorithm = CongestionControl.readAlgorithmPrefix(channel);
    channel.unsafe().closeForcibly();
    return algorithm;
  }
}
