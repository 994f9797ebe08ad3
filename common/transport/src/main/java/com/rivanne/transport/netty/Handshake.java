package com.rivanne.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Completes TLS on a connected channel and reads a first message of fixed length, within a timeout.
 * Exactly one of the callbacks runs. On success the handler leaves the pipeline and passes any
 * further bytes to the handler that the callback has added.
 */
final class Handshake extends ChannelInboundHandlerAdapter {
  private static final long TIMEOUT_SECONDS = 10;

  private final byte[] message;
  private final ToIntFunction<byte[]> lengthReader;
  private final Consumer<byte[]> onSuccess;
  private final Consumer<String> onFailure;
  private @Nullable Future<?> timeout;
  private int receivedBytes;
  private boolean finished;

  /** With {@code messageBytes} 0, the handshake ends with TLS. */
  Handshake(int messageBytes, Consumer<byte[]> onSuccess, Consumer<String> onFailure) {
    this(messageBytes, bytes -> messageBytes, onSuccess, onFailure);
  }

  /** {@code lengthReader} gives the length of a message from the bytes that have arrived. */
  Handshake(
      int maxMessageBytes,
      ToIntFunction<byte[]> lengthReader,
      Consumer<byte[]> onSuccess,
      Consumer<String> onFailure) {
    message = new byte[maxMessageBytes];
    this.lengthReader = lengthReader;
    this.onSuccess = onSuccess;
    this.onFailure = onFailure;
  }

  void start(Channel channel, SslContext tlsContext) {
    channel.pipeline().addLast(this).addFirst(TlsContexts.createHandler(tlsContext, channel));
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    timeout =
        context
            .executor()
            .schedule(
                () -> abortHandshake(context, "no handshake within " + TIMEOUT_SECONDS + " s"),
                TIMEOUT_SECONDS,
                TimeUnit.SECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent completion) {
      if (completion.isSuccess()) {
        completeIfReceived(context);
      } else {
        exceptionCaught(context, completion.cause());
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object data) {
    ByteBuf received = (ByteBuf) data;
    int byteCount = Math.min(received.readableBytes(), message.length - receivedBytes);
    received.readBytes(message, receivedBytes, byteCount);
    receivedBytes += byteCount;
    completeIfReceived(context);
    if (received.isReadable()) {
      context.fireChannelRead(received);
    } else {
      received.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    abortHandshake(context, "closed by peer during the handshake");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    abortHandshake(context, "TLS handshake failed: " + Sockets.describeFailure(cause));
  }

  private void completeIfReceived(ChannelHandlerContext context) {
    if (!finished && receivedBytes >= lengthReader.applyAsInt(message)) {
      finished = true;
      onSuccess.accept(message);
      context.pipeline().remove(this);
    }
  }

  private void abortHandshake(ChannelHandlerContext context, String reason) {
    if (!finished) {
      finished = true;
      onFailure.accept(reason);
      Sockets.closeChannel(context.channel());
    }
  }
}
