package com.rivanne.web.server;

import com.rivanne.codec.ByteWriter;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.concurrent.Executor;

/**
 * Sends a {@link BodyStream}, one piece after the socket has taken the last. Other connections of
 * the thread run between two pieces. Owned by the connection's thread.
 */
final class ChunkedSender {
  private final ChannelHandlerContext context;
  private final Executor executor;
  private final BodyStream body;
  private final ChannelPromise result;
  private final ByteWriter piece = new ByteWriter();

  ChunkedSender(
      ChannelHandlerContext context, Executor executor, BodyStream body, ChannelPromise result) {
    this.executor = executor;
    this.context = context;
    this.body = body;
    this.result = result;
  }

  /** Call once the response's headers are written. */
  void sendPiece() {
    piece.clear();
    boolean hasMore;
    try {
      hasMore = body.writePiece(piece);
    } catch (RuntimeException exception) {
      result.setFailure(exception);
      throw exception;
    }
    ByteBuf content =
        context
            .alloc()
            .buffer(piece.getLength())
            .writeBytes(piece.getArray(), 0, piece.getLength());
    if (!hasMore) {
      var _ = context.writeAndFlush(new DefaultLastHttpContent(content), result);
      return;
    }
    context
        .writeAndFlush(new DefaultHttpContent(content))
        .addListener(
            write -> {
              if (write.isSuccess()) {
                executor.execute(this::sendPiece);
              } else {
                result.setFailure(write.cause());
              }
            });
  }
}
