package com.rivanne.web.server;

import com.rivanne.gateway.limits.SharedPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of each request of one connection into an {@link Exchange}, within the limits.
 */
final class RequestAssembler extends SimpleChannelInboundHandler<HttpObject> {
  private static final Pattern SCHEME_AND_HOST = Pattern.compile("(?i)^https?://[^/?]*/?");

  private static final int MAX_HEADER_COUNT = 128;
  // The limit on connections bounds one head of this size for each.
  private static final int UNMETERED_HEAD_BYTES = 1024;
  private static final int BYTES_PER_PARAMETER = 128;
  private static final int BYTES_PER_PIPELINED_REQUEST = 1024;

  private final int maxBodyBytes;
  private final SharedPool<String> requestBuffers;
  private final ConnectionOwner connectionOwner;
  private final FairScheduler scheduler;
  // Of the current request and of those that are not answered yet.
  private final List<Reservation> reservations = new ArrayList<>();
  private Reservation reservation = new Reservation(ConnectionTable.ANONYMOUS);
  private @Nullable HttpRequest head;
  private ByteArrayOutputStream body = new ByteArrayOutputStream();
  private int headerCount;
  private boolean refused;

  RequestAssembler(
      int maxBodyBytes,
      SharedPool<String> requestBuffers,
      ConnectionOwner connectionOwner,
      FairScheduler scheduler) {
    this.scheduler = scheduler;
    this.maxBodyBytes = maxBodyBytes;
    this.requestBuffers = requestBuffers;
    this.connectionOwner = connectionOwner;
  }

  /**
   * Limits the number of headers during decoding, because each takes far more memory than input.
   */
  DefaultHttpHeadersFactory limitHeaderCount(DefaultHttpHeadersFactory factory) {
    return factory.withNameValidator(
        name -> {
          if (++headerCount > MAX_HEADER_COUNT) {
            throw new TooLongHttpHeaderException("more than " + MAX_HEADER_COUNT + " headers");
          }
          factory.getNameValidator().validateName(name);
        });
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) throws IOException {
    try {
      if (!refused) {
        readPart(context, part);
      }
    } catch (WebException exception) {
      refused = true;
      discardIncompleteRequest();
      // The codec keeps an entry for each request, and each may be sent "100 Continue".
      String codecName = context.pipeline().context(HttpServerCodec.class).name();
      context.pipeline().addBefore(codecName, null, new InputDiscarder());
      context.fireChannelRead(new Exchange.Refused(exception.toResponse()));
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardIncompleteRequest();
  }

  /** A complete request's reservation belongs to its {@link Exchange}. */
  private void discardIncompleteRequest() {
    if (head != null) {
      reservation.releaseBytes();
      head = null;
      body = new ByteArrayOutputStream();
    }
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
      String authorization = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
      reservation = new Reservation(connectionOwner.identifyRequest(authorization));
      reservations.add(reservation);
      head = request;
      int separatorCount =
          (int) request.uri().chars().filter(character -> character == '&').count();
      int headBytes =
          authorization.length() + request.uri().length() + separatorCount * BYTES_PER_PARAMETER;
      reservation.acquireBytes(
          reservations.size() == 1
              ? Math.max(0, headBytes - UNMETERED_HEAD_BYTES)
              : headBytes + BYTES_PER_PIPELINED_REQUEST);
    }
    if (part instanceof HttpContent content) {
      acquireBodyBytes(content.content().readableBytes());
      content.content().readBytes(body, content.content().readableBytes());
    }
    if (part instanceof LastHttpContent) {
      headerCount = 0;
      byte[] bytes = body.toByteArray();
      body = new ByteArrayOutputStream();
      Exchange exchange = createExchange(Objects.requireNonNull(head), bytes);
      head = null;
      context.fireChannelRead(exchange);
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
      var scope =
          new RequestScope(scheduler.createExecutor(reservation.owner), reservation::acquireBytes);
      return new Exchange.Accepted(
          reservation.owner,
          new WebRequest(
              request.method().name(),
              uri.rawPath(),
              uri.parameters(),
              authorization,
              bytes,
              scope),
          request.protocolVersion(),
          HttpUtil.isKeepAlive(request),
          reservation::releaseBytes);
    } catch (IllegalArgumentException exception) {
      throw WebException.ofBadRequest("malformed URL: " + exception.getMessage());
    }
  }

  private void acquireBodyBytes(int byteCount) {
    int bufferedBytes = reservations.stream().mapToInt(unanswered -> unanswered.bodyBytes).sum();
    if (bufferedBytes + byteCount > maxBodyBytes) {
      throw new WebException(
          HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE,
          "the unanswered request bodies of this connection exceed " + maxBodyBytes + " bytes");
    }
    reservation.acquireBytes(byteCount);
    reservation.bodyBytes += byteCount;
  }

  private static final class InputDiscarder extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf input) {}
  }

  /** What one request holds of {@link #requestBuffers}. */
  private final class Reservation {
    private final String owner;
    private int acquiredBytes;
    private int bodyBytes;

    Reservation(String owner) {
      this.owner = owner;
    }

    void acquireBytes(int byteCount) {
      if (byteCount > 0 && !requestBuffers.tryAcquire(owner, byteCount)) {
        throw new WebException(
            HttpResponseStatus.SERVICE_UNAVAILABLE,
            "this credential's share of the request buffers has no space for "
                + byteCount
                + " more bytes");
      }
      acquiredBytes += byteCount;
    }

    void releaseBytes() {
      if (reservations.remove(this) && acquiredBytes > 0) {
        requestBuffers.addAmount(owner, -acquiredBytes);
      }
    }
  }
}
