package com.rivanne.transport.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The accepted channels of one port that have not completed TLS. The oldest is closed to admit a
 * new one, so silent peers cannot use up the port's connection limit. Thread-safe.
 */
final class PendingHandshakes {
  private final int maxCount;
  private final Set<Channel> channels = new LinkedHashSet<>();

  PendingHandshakes(int maxCount) {
    this.maxCount = maxCount;
  }

  /** Tracks {@code channel}, whose TLS handler is added later at the start of its pipeline. */
  synchronized void addChannel(Channel channel) {
    if (channels.size() >= maxCount) {
      Channel oldest = channels.iterator().next();
      channels.remove(oldest);
      Sockets.closeChannel(oldest);
    }
    channels.add(channel);
    channel.closeFuture().addListener(closing -> removeChannel(channel));
    channel.pipeline().addLast(new CompletionListener());
  }

  private synchronized void removeChannel(Channel channel) {
    channels.remove(channel);
  }

  private final class CompletionListener extends ChannelInboundHandlerAdapter {
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      context.fireUserEventTriggered(event);
      if (event instanceof SslHandshakeCompletionEvent completion && completion.isSuccess()) {
        removeChannel(context.channel());
        context.pipeline().remove(this);
      }
    }
  }
}
