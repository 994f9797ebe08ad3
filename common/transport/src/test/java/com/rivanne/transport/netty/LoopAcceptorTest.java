package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class LoopAcceptorTest {
  private static final int MOVE_COUNT = 2000;

  /** The next event could be the peer's close, after which Netty removes every handler. */
  @Test
  void shouldContinueBeforeAnyEventOnTheNewLoop() throws Exception {
    BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    var authority = new TestCertificates().issueCredential("node").authority();
    try (var loops = NettyEventLoops.createForClient("loop", 2, authority, events::add)) {
      Channel channel = Sockets.createChannel();
      channel
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRegistered(ChannelHandlerContext context) {
                  events.add("registered");
                }
              });
      loops.getLoop(0).getIoLoop().register(channel).sync();

      for (int count = 1; count <= MOVE_COUNT; count++) {
        assertThat(events.take()).isEqualTo("registered");
        LoopAcceptor.moveChannel(channel, loops.getLoop(count % 2), () -> events.add("continued"));
        assertThat(events.take()).isEqualTo("continued");
      }
    }
  }
}
