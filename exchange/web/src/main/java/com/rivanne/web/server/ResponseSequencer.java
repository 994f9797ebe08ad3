package com.rivanne.web.server;

import com.rivanne.gateway.limits.SharedPool;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers one connection's requests one at a time. The next starts once the socket has taken the
 * last response, so a client that does not read holds one response at most.
 *
 * <p>A close discards the requests that wait, and cancels the one that runs. The connection and
 * that request count against their credential until its route has completed.
 */
final class ResponseSequencer extends SimpleChannelInboundHandler<Exchange> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseSequencer.class);
  private static final int MAX_PIPELINED_REQUESTS = 16;
  private static final int MAX_SMALL_RESPONSE_BYTES = 4 << 10;
  private static final WebResponse BUFFERS_FULL =
      WebResponse.ofError(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "unread responses fill this credential's share of the response buffers");

  private final Router router;
  private final SharedPool<String> responseBuffers;
  private final ConnectionOwner connectionOwner;
  private final long idleTimeoutNs;
  // Those whose answer has not begun.
  private final Deque<Exchange> exchanges = new ArrayDeque<>();
  // The request whose route has not completed.
  private Exchange.@Nullable Accepted running;
  private boolean answering;
  private boolean closed;
  private long idleSinceNs = System.nanoTime();
  private boolean inputClosed;

  ResponseSequencer(
      Router router,
      SharedPool<String> responseBuffers,
      ConnectionOwner connectionOwner,
      Duration idleTimeout) {
    this.router = router;
    this.responseBuffers = responseBuffers;
    this.connectionOwner = connectionOwner;
    idleTimeoutNs = idleTimeout.toNanos();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    long intervalNs = idleTimeoutNs / 8;
    var timer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> closeIfIdleOrRevoked(context), intervalNs, intervalNs, TimeUnit.NANOSECONDS);
    context
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              timer.cancel(false);
              cancelRequests();
            });
  }

  private void cancelRequests() {
    closed = true;
    exchanges.forEach(ResponseSequencer::releaseBuffers);
    exchanges.clear();
    if (running == null) {
      connectionOwner.releaseConnection();
    } else {
      running.request().scope().getCancellation().complete(null);
    }
  }

  private static void releaseBuffers(Exchange exchange) {
    if (exchange instanceof Exchange.Accepted accepted) {
      accepted.bufferRelease().run();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, Exchange exchange) {
    if (closed || exchanges.size() + 1 == MAX_PIPELINED_REQUESTS) {
      releaseBuffers(exchange);
      var _ = context.close();
      return;
    }
    exchanges.addLast(exchange);
    if (!answering) {
      answerFirstExchange(context);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    inputClosed |= event instanceof ChannelInputShutdownEvent;
    if (inputClosed && !answering) {
      var _ = context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection from {}", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  private void closeIfIdleOrRevoked(ChannelHandlerContext context) {
    if (System.nanoTime() - idleSinceNs > idleTimeoutNs || connectionOwner.isRevoked()) {
      var _ = context.close();
    }
  }

  private void answerFirstExchange(ChannelHandlerContext context) {
    idleSinceNs = System.nanoTime();
    answering = true;
    switch (exchanges.removeFirst()) {
      // The client closes, or the idle timeout does. Closing with unread input would reset the
      // connection, and the client could lose the response.
      case Exchange.Refused refused ->
          writeResponse(
                  context, context.executor(), refused.response(), HttpVersion.HTTP_1_1, false)
              .addListener(write -> finishAnswer(context, write.isSuccess()));
      case Exchange.Accepted accepted -> {
        running = accepted;
        // The response is counted on the thread that creates it, before it waits in any queue.
        var _ =
            CompletableFuture.completedFuture(accepted)
                .thenComposeAsync(this::callRoute, accepted.request().scope().getExecutor())
                .thenApply(result -> reserveResponse(accepted, result))
                .thenAcceptAsync(
                    response -> sendResponse(context, accepted, response), context.executor());
      }
    }
  }

  private CompletableFuture<WebResponse> callRoute(Exchange.Accepted exchange) {
    return responseBuffers.isShareExhausted(exchange.owner())
        ? CompletableFuture.completedFuture(BUFFERS_FULL)
        : router.handleRequest(exchange.request());
  }

  /**
   * Returns the response to send. That of a POST is never replaced, because it may have had an
   * effect.
   */
  private WebResponse reserveResponse(Exchange.Accepted exchange, WebResponse result) {
    WebResponse response = result;
    if (result.getRetainedBytes() > MAX_SMALL_RESPONSE_BYTES
        && !exchange.request().method().equals("POST")) {
      if (responseBuffers.tryAcquire(exchange.owner(), result.getRetainedBytes())) {
        return result;
      }
      response = BUFFERS_FULL;
    }
    responseBuffers.addAmount(exchange.owner(), response.getRetainedBytes());
    return response;
  }

  private void sendResponse(
      ChannelHandlerContext context, Exchange.Accepted exchange, WebResponse response) {
    int bodyBytes = response.getRetainedBytes();
    running = null;
    releaseBuffers(exchange);
    if (closed) {
      responseBuffers.addAmount(exchange.owner(), -bodyBytes);
      connectionOwner.releaseConnection();
      return;
    }
    // HTTP/1.0 has no chunks, so the end of the connection ends a stream.
    boolean keepAlive =
        exchange.keepAlive()
            && (response.stream() == null || !exchange.version().equals(HttpVersion.HTTP_1_0));
    idleSinceNs = System.nanoTime();
    // The listener must not keep the request, whose buffers are released.
    String owner = exchange.owner();
    writeResponse(
            context,
            exchange.request().scope().getExecutor(),
            response,
            exchange.version(),
            keepAlive)
        .addListener(
            write -> {
              responseBuffers.addAmount(owner, -bodyBytes);
              finishAnswer(context, write.isSuccess() && keepAlive);
            });
  }

  private void finishAnswer(ChannelHandlerContext context, boolean mayStayOpen) {
    answering = false;
    if (!mayStayOpen || (inputClosed && exchanges.isEmpty())) {
      var _ = context.close();
    } else if (!exchanges.isEmpty()) {
      answerFirstExchange(context);
    }
  }

  private static ChannelFuture writeResponse(
      ChannelHandlerContext context,
      Executor executor,
      WebResponse response,
      HttpVersion requestVersion,
      boolean keepAlive) {
    BodyStream stream = response.stream();
    if (stream == null) {
      var encoded =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, response.status(), Unpooled.wrappedBuffer(response.body()));
      HttpUtil.setContentLength(encoded, response.body().length);
      setHeaders(encoded.headers(), response, requestVersion, keepAlive);
      return context.writeAndFlush(encoded);
    }
    var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, response.status());
    HttpUtil.setTransferEncodingChunked(head, !requestVersion.equals(HttpVersion.HTTP_1_0));
    setHeaders(head.headers(), response, requestVersion, keepAlive);
    var _ = context.write(head);
    ChannelPromise result = context.newPromise();
    executor.execute(new ChunkedSender(context, executor, stream, result)::sendPiece);
    return result;
  }

  private static void setHeaders(
      HttpHeaders headers, WebResponse response, HttpVersion requestVersion, boolean keepAlive) {
    headers
        .set(HttpHeaderNames.CONTENT_TYPE, response.contentType())
        .set(HttpHeaderNames.DATE, Date.from(Instant.now()))
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set("x-content-type-options", "nosniff");
    response.headers().forEach(headers::set);
    HttpUtil.setKeepAlive(headers, requestVersion, keepAlive);
  }
}
