package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class DirectWriterTest {
  /** The TLS handler flushes its own records only at the end of a read. */
  @Test
  void shouldNotOvertakeUnflushedBytes() throws Exception {
    EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, Sockets.createIoHandlerFactory());
    try {
      Channel channel = thread.register(Sockets.createChannel()).sync().channel();
      var _ = channel.write(channel.alloc().ioBuffer().writeByte(1));

      assertThat(thread.submit(() -> DirectWriter.canWrite(channel)).get()).isFalse();
    } finally {
      thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
