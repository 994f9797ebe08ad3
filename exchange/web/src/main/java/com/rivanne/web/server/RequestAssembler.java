package com.rivanne.web.server;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of each request of one connection into an {@link Exchange}, within the limits.
 */
final class RequestAssembler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*/?");

  private final int maxBodyBytes;
  private final Semaphore bufferPermits;
  private @Nullable HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  // Of the current request and of those that are not answered yet.
  private int bufferedBytes;
  private boolean refused;

  RequestAssembler(int maxBodyBytes, Semaphore bufferPermits) {
    this.maxBodyBytes = maxBodyBytes;
    this.bufferPermits = bufferPermits;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    try {
      if (!refused) {
        readPart(context, part);
      }
    } catch (WebException exception) {
      refused = true;
      context.fireChannelRead(new Exchange.Refused(exception.toResponse()));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBytes(bufferedBytes);
  }

  private void readPart(ChannelHandlerContext context, HttpObject part) throws IOException {
    if (part.decoderResult().isFailure()) {
      Throwable cause = part.decoderResult().cause();
      HttpResponseStatus status =
          switch (cause) {
            case TooLongHttpLineException _ -> HttpResponseStatus.REQUEST_URI_TOO_LONG;
            case TooLongHttpHeaderException _ -> HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE;
            default -> HttpResponseStatus.BAD_REQUEST;
          };
      throw new WebException(status, "malformed HTTP: " + cause.getMessage());
    }
    if (part instanceof HttpRequest request) {
      head = request;
    }
    if (part instanceof HttpContent content) {
      acquireBytes(content.content().readableBytes());
      content.content().readBytes(body, content.content().readableBytes());
    }
    if (part instanceof LastHttpContent) {
      byte[] bytes = body.toByteArray();
      body = new ByteArrayOutputStream();
      context.fireChannelRead(createExchange(Objects.requireNonNull(head), bytes));
    }
  }

  private Exchange createExchange(HttpRequest request, byte[] bytes) {
    if (request.protocolVersion().equals(HttpVersion.HTTP_1_1)
        && request.headers().getAll(HttpHeaderNames.HOST).size() != 1) {
      throw WebException.ofBadRequest(
          "an HTTP/1.1 request must have exactly one Host header, found "
              + request.headers().getAll(HttpHeaderNames.HOST).size());
    }
    String target =
        request.uri().startsWith("/")
            ? request.uri()
            : SCHEME_AND_HOST.matcher(request.uri()).replaceFirst("/");
    try {
      QueryStringDecoder uri =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(target);
      String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      return new Exchange.Accepted(
          new WebRequest(
              request.method().name(), uri.rawPath(), uri.parameters(), authorization, bytes),
          request.protocolVersion(),
          HttpUtil.isKeepAlive(request),
          () -> releaseBytes(bytes.length));
    } catch (IllegalArgumentException exception) {
      throw WebException.ofBadRequest("malformed URL: " + exception.getMessage());
    }
  }

  private void acquireBytes(int byteCount) {
    if (bufferedBytes + byteCount > maxBodyBytes) {
      throw new WebException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the unanswered request bodies of this connection exceed " + maxBodyBytes + " bytes");
    }
    if (!bufferPermits.tryAcquire(byteCount)) {
      throw new WebException(
          HttpResponseStatus.SERVICE_UNAVAILABLE,
          "the server's request buffers are full, and have no space for "
              + byteCount
              + " more bytes");
    }
    bufferedBytes += byteCount;
  }

  /** A request can be answered after its connection has released everything. */
  private void releaseBytes(int byteCount) {
    int releasedBytes = Math.min(byteCount, bufferedBytes);
    bufferedBytes -= releasedBytes;
    bufferPermits.release(releasedBytes);
  }
}
