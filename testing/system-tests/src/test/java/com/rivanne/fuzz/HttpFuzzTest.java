package com.rivanne.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.rivanne.web.api.ApiOperations;
import com.rivanne.web.server.EmbeddedServer;
import com.rivanne.web.server.Router;
import com.rivanne.web.server.WebException;
import com.rivanne.web.server.WebResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class HttpFuzzTest {
  static Stream<Object> createDocuments() {
    return Seeds.addMutations(
        """
        {"firm": 1, "client_order_id": "a", "instrument": "RV", "side": "buy", "price": 1e0, "quantity": "9", "trading_day": 1}
        {"requests": [{"action": "cancel", "client_order_id": 7, "instrument": "RV", "original_client_order_id": "a"}]}
        {"client_order_id": "a", "instrument": "RV"}
        {"order_id": 1024}
        {"instrument": "RV", "from_epoch": 1, "to_epoch": 90}
        {"cursor": "AQEAAAAA"}
        {"day": 1}
        """);
  }

  /** Each line goes to every operation, whose URL parameters are read like members of JSON. */
  @MethodSource("createDocuments")
  @FuzzTest
  void shouldAnswerOrRefuseEveryJsonDocument(byte[] input) {
    MinimalCluster cluster = new MinimalCluster();
    var operations =
        new ApiOperations(
            cluster.logOn(MinimalCluster.FIRST_FIRM_TOKEN),
            cluster.createOperatorSession(),
            cluster.getGateway());
    for (String line : new String(input, ISO_8859_1).lines().toList()) {
      for (var response : operations.callEachOperation(line.getBytes(ISO_8859_1))) {
        try {
          // The shard's first order belongs to firm 2.
          assertThat(cluster.awaitValue(response).body())
              .asString(ISO_8859_1)
              .doesNotContain("\"order_id\":\"1024\"");
        } catch (CompletionException exception) {
          assertThat(exception).hasCauseInstanceOf(WebException.class);
        }
      }
    }
    cluster.assertStillServing();
  }

  static Stream<Object> createStreams() {
    return Seeds.addMutations(
        "GET http://a/?b=%41&c HTTP/1.1\r\nHost: a\r\n\r\n"
            + "POST / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}"
            + "POST / HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n"
            + "HEAD / HTTP/1.0\r\n\r\n");
  }

  @MethodSource("createStreams")
  @FuzzTest
  void shouldCloseHttpConnectionOnlyAfterResponse(byte[] input) {
    Router router = new Router();
    for (String method : List.of("GET", "POST")) {
      router.addRoute(
          method,
          "/",
          request -> CompletableFuture.completedFuture(WebResponse.ofJson(request.parameters())));
    }
    EmbeddedChannel channel = EmbeddedServer.createChannel(router);
    for (int offset = 0; offset < input.length && channel.isOpen(); offset += 7) {
      channel.writeInbound(
          Unpooled.copiedBuffer(input, offset, Math.min(7, input.length - offset)));
    }

    List<String> output =
        channel.outboundMessages().stream()
            .map(bytes -> ((ByteBuf) bytes).toString(ISO_8859_1))
            .toList();
    assertThat(channel.isOpen() || !output.isEmpty()).isTrue();
    assertThat(output).noneMatch(text -> text.startsWith("HTTP/1.1 500"));
    channel.finishAndReleaseAll();
  }
}
