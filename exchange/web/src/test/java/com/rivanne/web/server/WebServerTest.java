package com.rivanne.web.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebServerTest {
  private static final int MAX_BODY_BYTES = 100;
  // Exceeds the socket buffers.
  private static final int LARGE_BODY_BYTES = 32 << 20;
  private static final String GET = "GET /fast HTTP/1.1\r\nHost: a\r\n\r\n";
  private static final String LAST_GET =
      "GET /fast HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n";

  private final CompletableFuture<WebResponse> slowResponse = new CompletableFuture<>();
  private final Semaphore slowRequests = new Semaphore(0);
  private final Set<String> invalidTokens = new CopyOnWriteArraySet<>(Set.of(""));
  private final List<Socket> sockets = new ArrayList<>();
  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private InetSocketAddress address;

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void shouldAnswerPipelinedRequestsInOrder() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket socket = sendText(formatPost("/slow", "") + LAST_GET);
    slowRequests.acquire();

    slowResponse.complete(WebResponse.ofJson("slow"));

    assertThat(readUntilClosed(socket)).containsSubsequence("\"slow\"", "\"fast\"");
  }

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          GET /missing HTTP/1.1,     404
          PUT /fast HTTP/1.1,        405
          GET /fast?a=%zz HTTP/1.1,  400
          not a request line,        400
          GET /failing HTTP/1.1,     500
          """)
  void shouldRefuseBadRequest(String requestLine, String statusCode) throws IOException {
    startServer(Duration.ofMinutes(1));

    assertThat(readStatusLine(sendText(requestLine + "\r\nHost: a\r\n\r\n"))).contains(statusCode);
  }

  @Test
  void shouldNameTheOversizedPartOfTheHead() throws IOException {
    startServer(Duration.ofMinutes(1));
    String padding = "x".repeat(17 << 10);

    assertThat(readStatusLine(sendText(GET.replace("fast", padding)))).contains("414");
    assertThat(readStatusLine(sendText(GET.replace(": a", ": " + padding)))).contains("431");
  }

  @Test
  void shouldRequireOneHostHeaderSinceHttp11() throws IOException {
    startServer(Duration.ofMinutes(1));

    assertThat(readStatusLine(sendText("GET /fast HTTP/1.0\r\n\r\n"))).contains("200");
    assertThat(readStatusLine(sendText("GET /fast HTTP/1.1\r\n\r\n"))).contains("400");
    assertThat(readStatusLine(sendText(GET.replace(": a", ": a\r\nHost: b")))).contains("400");
  }

  @Test
  void shouldAcceptAbsoluteUrl() throws IOException {
    startServer(Duration.ofMinutes(1));

    assertThat(readUntilClosed(sendText(LAST_GET.replace("/fast", "http://a:80/fast"))))
        .contains("\"fast\"")
        .containsPattern("date: \\w{3}, \\d\\d \\w{3} \\d{4} [\\d:]{8} GMT");
  }

  @Test
  void shouldAnswerClientThatHasClosedItsOutput() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket socket = sendText(formatPost("/slow", ""));
    socket.shutdownOutput();
    slowRequests.acquire();
    Socket idle = sendText("");
    idle.shutdownOutput();
    assertThat(readUntilClosed(idle)).isEmpty();

    slowResponse.complete(WebResponse.ofJson("slow"));

    assertThat(readUntilClosed(socket)).contains("\"slow\"");
  }

  @Test
  void shouldCloseAfterARefusalOnceTheClientHasClosedItsOutput() throws IOException {
    startServer(Duration.ofHours(1));
    String malformedGet = GET.replace("fast", "fast?a=%zz");
    String oversizedPost = formatPost("/slow", "x".repeat(MAX_BODY_BYTES + 1));
    for (String request : List.of(malformedGet, oversizedPost, GET + malformedGet)) {
      Socket closedBeforeResponse = sendText(request);
      closedBeforeResponse.shutdownOutput();
      assertThat(readUntilClosed(closedBeforeResponse)).containsPattern("HTTP/1.1 (400|413)");

      Socket closedAfterResponse = sendText(request);
      assertThat(closedAfterResponse.getInputStream().read()).isEqualTo('H');
      closedAfterResponse.shutdownOutput();
      assertThat(readUntilClosed(closedAfterResponse)).containsPattern("TTP/1.1 (400|413)");
    }
  }

  @Test
  void shouldBoundEachBodyAndAllBodies() throws Exception {
    startServer(Duration.ofMinutes(1));
    String fullPost = formatPost("/slow", "x".repeat(MAX_BODY_BYTES));
    assertThat(readStatusLine(sendText(formatPost("/slow", "x".repeat(MAX_BODY_BYTES + 1)))))
        .contains("413");
    Socket holder = sendText(fullPost);
    slowRequests.acquire();

    assertThat(readStatusLine(sendText(fullPost))).contains("503");

    slowResponse.complete(WebResponse.ofJson("slow"));
    assertThat(readStatusLine(holder)).contains("200");
    assertThat(readStatusLine(sendText(fullPost))).contains("200");
  }

  @Test
  void shouldCloseOldestAnonymousConnectionAndKeepAuthenticatedOne() throws Exception {
    startServer(Duration.ofMinutes(1));
    Socket authenticated = sendText(formatPost("/slow", ""));
    slowRequests.acquire();
    Socket oldest = sendText("");
    sendText("");

    assertThat(readStatusLine(sendText(GET))).contains("200");

    assertThat(readUntilClosed(oldest)).isEmpty();
    slowResponse.complete(WebResponse.ofJson("slow"));
    assertThat(readStatusLine(authenticated)).contains("200");
  }

  @Test
  void shouldCloseConnectionThatNeverCompletesItsRequest() throws IOException {
    startServer(Duration.ofMillis(200));

    assertThat(readUntilClosed(sendText("GET /fast HTTP/1.1\r\nHost:"))).isEmpty();
  }

  @Test
  void shouldLeaveConnectionsForOtherCredentials() throws IOException {
    startServer(Duration.ofMinutes(1));
    for (int count = 0; count < 4; count++) {
      assertThat(readStatusLine(sendText(addToken(GET, "a")))).contains("200");
    }

    assertThat(readStatusLine(sendText(addToken(GET, "a")))).contains("429");
    assertThat(readStatusLine(sendText(addToken(GET, "b")))).contains("200");
  }

  @Test
  void shouldLeaveRequestBuffersForOtherCredentials() throws Exception {
    startServer(new ServerLimits(16, 2, MAX_BODY_BYTES, 2 * MAX_BODY_BYTES, Duration.ofMinutes(1)));
    String fullPost = formatPost("/slow", "x".repeat(MAX_BODY_BYTES));
    sendText(fullPost);
    slowRequests.acquire();

    String answeredPost = fullPost.replace("slow", "fast");
    assertThat(readStatusLine(sendText(answeredPost))).contains("503");
    assertThat(readStatusLine(sendText(answeredPost.replace("poster", "b")))).contains("405");
  }

  @Test
  void shouldBoundUnreadResponsesOfOneCredential() throws IOException {
    startServer(new ServerLimits(16, 2, 0, 2 * LARGE_BODY_BYTES, Duration.ofMinutes(1)));
    String largeGet = GET.replace("fast", "large");
    assertThat(readStatusLine(sendText(addToken(largeGet, "a")))).contains("200");

    assertThat(readStatusLine(sendText(addToken(largeGet, "a")))).contains("429");
    assertThat(readStatusLine(sendText(addToken(largeGet, "b")))).contains("200");
  }

  @Test
  void shouldCloseConnectionsOfRevokedCredential() throws IOException {
    startServer(Duration.ofMinutes(1));
    Socket socket = sendText(addToken(GET, "a"));
    assertThat(readStatusLine(socket)).contains("200");

    invalidTokens.add("a");

    assertThat(readUntilClosed(socket)).doesNotContain("HTTP");
  }

  @Test
  void shouldBoundHeaderCountAndBufferedUrls() throws Exception {
    startServer(Duration.ofMinutes(1));

    assertThat(readStatusLine(sendText(GET.replace(": a", ": a" + "\r\nb:".repeat(200)))))
        .contains("431");
    String longPost = formatPost("/slow?" + "a&".repeat(500), "");
    sendText(longPost);
    slowRequests.acquire();
    assertThat(readStatusLine(sendText(longPost))).contains("503");
  }

  private static String addToken(String request, String token) {
    return request.replace("Host:", "Authorization: " + token + "\r\nHost:");
  }

  private void startServer(Duration idleTimeout) throws IOException {
    startServer(new ServerLimits(8, 2, MAX_BODY_BYTES, MAX_BODY_BYTES, idleTimeout));
  }

  private void startServer(ServerLimits limits) throws IOException {
    Router router = new Router();
    router.addRoute(
        "GET",
        "/large",
        _ ->
            CompletableFuture.completedFuture(
                WebResponse.ofContent("text/plain", new byte[LARGE_BODY_BYTES])));
    router.addRoute(
        "GET", "/fast", _ -> CompletableFuture.completedFuture(WebResponse.ofJson("fast")));
    router.addRoute(
        "GET",
        "/failing",
        _ -> CompletableFuture.failedFuture(new IllegalStateException("planted")));
    router.addRoute(
        "POST",
        "/slow",
        _ -> {
          slowRequests.release();
          return slowResponse;
        });
    WebServer server = new WebServer(router, limits);
    server.setOwnerResolver(token -> invalidTokens.contains(token) ? null : token);
    address =
        server.bind(
            new ServerBootstrap().group(thread).channel(NioServerSocketChannel.class),
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
  }

  private Socket sendText(String text) throws IOException {
    Socket socket = new Socket(address.getAddress(), address.getPort());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write(text.getBytes(UTF_8));
    return socket;
  }

  private static String formatPost(String path, String body) {
    return "POST "
        + path
        + " HTTP/1.1\r\nHost: a\r\nAuthorization: poster\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private static String readStatusLine(Socket socket) throws IOException {
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }

  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }
}
