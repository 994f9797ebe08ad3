package com.rivanne.web.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a request holds of its credential's share, before and after its connection closes. */
class RequestScopeTest {
  private static final int CONNECTION_SHARE = 4;
  private static final int BUFFER_SHARE_BYTES = 4_000;

  private final CompletableFuture<WebResponse> slowResponse = new CompletableFuture<>();
  private final Router router = new Router();
  private final WebServer server =
      new WebServer(
          router,
          new ServerLimits(
              2 * CONNECTION_SHARE,
              2,
              BUFFER_SHARE_BYTES,
              2 * BUFFER_SHARE_BYTES,
              Duration.ofMinutes(1)));
  private int fastRequestCount;

  @BeforeEach
  void addRoutes() {
    var shared = SharedResult.createSerial(() -> slowResponse);
    router.addRoute("POST", "/slow", _ -> slowResponse);
    router.addRoute("POST", "/shared", request -> shared.awaitResult(request.scope()));
    router.addRoute(
        "POST",
        "/fast",
        _ -> CompletableFuture.completedFuture(WebResponse.ofJson(++fastRequestCount)));
    server.setOwnerResolver(token -> token);
  }

  @Test
  void shouldCountClosedConnectionUntilItsRouteCompletes() {
    List<EmbeddedChannel> closed = new ArrayList<>();
    for (int count = 0; count < CONNECTION_SHARE; count++) {
      closed.add(sendAndClose(formatPost("/slow", "a", 0)));
    }
    assertThat(sendAndRead(formatPost("/fast", "a", 0))).startsWith("HTTP/1.1 429");
    assertThat(sendAndRead(formatPost("/fast", "b", 0))).startsWith("HTTP/1.1 200");

    slowResponse.complete(WebResponse.ofJson("slow"));
    closed.forEach(EmbeddedChannel::runPendingTasks);

    assertThat(sendAndRead(formatPost("/fast", "a", 0))).startsWith("HTTP/1.1 200");
  }

  @Test
  void shouldCountBodyOfClosedConnectionUntilItsRouteCompletes() {
    EmbeddedChannel closed = sendAndClose(formatPost("/slow", "a", BUFFER_SHARE_BYTES));
    assertThat(sendAndRead(formatPost("/fast", "a", 1))).startsWith("HTTP/1.1 503");

    slowResponse.complete(WebResponse.ofJson("slow"));
    closed.runPendingTasks();

    assertThat(sendAndRead(formatPost("/fast", "a", 1))).startsWith("HTTP/1.1 200");
  }

  @Test
  void shouldKeepNothingOfClosedConnectionsThatWaitedForSharedRead() {
    String requests = formatPost("/shared", "a", 1_000) + formatPost("/fast", "a", 1_000);
    for (int count = 0; count < 10 * CONNECTION_SHARE; count++) {
      sendAndClose(requests);
    }

    assertThat(slowResponse.getNumberOfDependents()).isZero();
    assertThat(fastRequestCount).isZero();
    assertThat(sendAndRead(formatPost("/fast", "a", BUFFER_SHARE_BYTES)))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void shouldCountPipelinedRequestsWithoutBodies() {
    sendText(formatPost("/slow", "a", 0) + formatPost("/fast", "a", 0).repeat(4));

    assertThat(sendAndRead(formatPost("/fast", "a", 1))).startsWith("HTTP/1.1 503");
  }

  @Test
  void shouldWriteNothingAfterRefusal() {
    EmbeddedChannel channel = sendText("POST /fast HTTP/1.1\r\n\r\n");
    String expectation = "POST /fast HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n\r\n";

    channel.writeInbound(Unpooled.copiedBuffer(expectation, UTF_8));

    assertThat(readOutput(channel)).startsWith("HTTP/1.1 400").doesNotContain("100 Continue");
  }

  @Test
  void shouldRunTasksRoundRobinByCredential() {
    var channel = new EmbeddedChannel();
    var scheduler = new FairScheduler(channel.eventLoop());
    List<String> owners = new ArrayList<>();
    for (String owner : List.of("a", "a", "a", "a", "b", "b", "c")) {
      Executor executor = scheduler.createExecutor(owner);
      executor.execute(() -> owners.add(owner));
    }

    while (channel.hasPendingTasks()) {
      channel.runPendingTasks();
    }

    assertThat(owners).containsExactly("a", "b", "c", "a", "b", "a", "a");
  }

  private EmbeddedChannel sendText(String text) {
    var channel = new EmbeddedChannel();
    server.acceptChannel(channel, InetAddress.getLoopbackAddress());
    channel.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
    return channel;
  }

  private EmbeddedChannel sendAndClose(String text) {
    EmbeddedChannel channel = sendText(text);
    var _ = channel.close();
    return channel;
  }

  private String sendAndRead(String text) {
    return readOutput(sendAndClose(text));
  }

  private static String readOutput(EmbeddedChannel channel) {
    return channel.outboundMessages().stream()
        .map(bytes -> ((ByteBuf) bytes).toString(UTF_8))
        .collect(Collectors.joining());
  }

  private static String formatPost(String path, String token, int bodyBytes) {
    return "POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(path, token, bodyBytes, "x".repeat(bodyBytes));
  }
}
