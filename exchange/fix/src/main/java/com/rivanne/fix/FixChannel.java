package com.rivanne.fix;

import com.rivanne.fix.message.FixFrameDecoder;
import com.rivanne.fix.venue.FixCounters;
import com.rivanne.fix.venue.Venue;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.netty.StreamPort;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link FixSession} on a channel, with one write for each iteration of the event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class FixChannel extends SimpleChannelInboundHandler<String> implements FixLink {
  private static final Logger LOGGER = LoggerFactory.getLogger(FixChannel.class);
  private static final String LOGON_TYPE_FIELD = "\u000135=A\u0001";
  private static final WriteBufferWaterMark OUTPUT_BYTES =
      new WriteBufferWaterMark(128 << 10, 256 << 10);

  private final Channel channel;
  private final DeferredTask flushTask;
  private final FixSession session;
  private final FixCounters counters;
  private @Nullable ByteBuf output;
  private boolean logonSent;

  FixChannel(Venue venue, Channel channel) {
    this.channel = channel;
    counters = venue.limits().getCounters();
    channel.config().setWriteBufferWaterMark(OUTPUT_BYTES);
    flushTask = new DeferredTask(venue.loop(), this::flushOutput);
    session = new FixSession(venue, this);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, String message) {
    if (!message.equals(FixFrameDecoder.GARBLED_INPUT)) {
      counters.addCount(FixCounters.Counter.RECEIVED_MESSAGES, 1);
    }
    session.onMessage(message);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    session.onWritable();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    session.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof IOException) {
      session.close();
    } else if (cause instanceof DecoderException) {
      session.logOut(String.valueOf(cause.getMessage()));
    } else {
      LOGGER.error("FIX connection from {} failed", channel.remoteAddress(), cause);
      session.logOut("internal error");
    }
  }

  @Override
  public void sendMessage(String message) {
    counters.addCount(FixCounters.Counter.SENT_MESSAGES, 1);
    if (!logonSent && message.contains(LOGON_TYPE_FIELD)) {
      logonSent = true;
      StreamPort.markAuthenticated(channel);
    }
    if (output == null) {
      output = channel.alloc().ioBuffer();
      flushTask.requestRun();
    }
    output.writeBytes(message.getBytes(StandardCharsets.ISO_8859_1));
    if (output.readableBytes() >= OUTPUT_BYTES.low()) {
      flushOutput();
    }
  }

  @Override
  public String describeAddress() {
    return channel.remoteAddress() instanceof InetSocketAddress address
        ? NetUtil.toSocketAddressString(address)
        : "";
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public long getPeerIdleTimeNs() {
    return StreamPort.getPeerIdleTimeNs(channel);
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    channel.config().setAutoRead(enabled);
  }

  @Override
  public void close() {
    flushOutput();
    channel.close();
  }

  private void flushOutput() {
    ByteBuf bytes = output;
    if (bytes != null) {
      output = null;
      channel.writeAndFlush(bytes);
    }
  }
}
