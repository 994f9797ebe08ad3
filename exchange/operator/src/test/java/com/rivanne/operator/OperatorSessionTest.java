package com.rivanne.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.codec.ByteReader;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OperatorSessionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Endpoint.Service ECHO_SERVICE = new Endpoint.Service(0, 0, 1);
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          new UUID(0, 0),
          List.of(new NodeConfig(0, "ledger-1", Role.LEDGER, 1)),
          List.of(),
          List.of(),
          1,
          500);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedHost node = startEchoNode();
  private final OperatorSession session =
      new OperatorSession(CONFIG, simulator.startClient(1).getEventLoop(0));
  private int connectionCount;

  @Test
  void shouldMatchConcurrentResponsesAndReuseConnections() {
    CompletableFuture<Integer> first = sendNumber(1);
    CompletableFuture<Integer> second = sendNumber(2);
    assertThat(awaitCompletion(second)).isCompletedWithValue(2);
    assertThat(awaitCompletion(first)).isCompletedWithValue(1);
    assertThat(awaitCompletion(sendNumber(3))).isCompletedWithValue(3);
    assertThat(connectionCount).isEqualTo(2);
  }

  @Test
  void shouldBuildItsConfigurationOnlyAfterAChange() {
    session.addListing(new ShardListing(0, 5, List.of(), Listing.EMPTY));
    ClusterConfig first = session.getConfig();
    assertThat(session.getConfig()).isSameAs(first);

    session.addListing(new ShardListing(0, 9, List.of(), Listing.EMPTY));

    assertThat(session.getConfig().firmCount()).isEqualTo(9);
  }

  @Test
  void shouldNotOpenConnectionForEachOfManyShortRequests() {
    List<CompletableFuture<Integer>> responses =
        IntStream.range(0, 200).mapToObj(this::sendNumber).toList();

    for (int number = 0; number < responses.size(); number++) {
      assertThat(awaitCompletion(responses.get(number))).isCompletedWithValue(number);
    }
    assertThat(connectionCount).isLessThan(50);
  }

  @Test
  void shouldNotWaitBehindUnansweredRequests() {
    List<CompletableFuture<Integer>> unanswered =
        IntStream.range(-10, 0).mapToObj(this::sendNumber).toList();

    assertThat(awaitCompletion(sendNumber(1))).isCompletedWithValue(1);
    assertThat(unanswered).noneMatch(CompletableFuture::isDone);
  }

  @Test
  void shouldNotGiveLateResponseToNextRequest() {
    awaitCompletion(sendNumber(1)).join();
    node.pauseProcess();
    assertThat(awaitCompletion(sendNumber(2)).exceptionNow())
        .hasMessage("ledger-1: no response within 1000 ms");
    node.resumeProcess();
    assertThat(awaitCompletion(sendNumber(3))).isCompletedWithValue(3);
  }

  @Test
  void shouldReconnectAfterNodeRestarts() {
    awaitCompletion(sendNumber(1)).join();
    node.killProcess();
    assertThat(awaitCompletion(sendNumber(2)).exceptionNow()).isInstanceOf(OperatorException.class);
    startEchoNode();
    assertThat(awaitCompletion(sendNumber(3))).isCompletedWithValue(3);
  }

  /** The node never answers a negative number. */
  private SimulatedHost startEchoNode() {
    SimulatedHost host = simulator.startNode(0, 1);
    host.listen(
        0,
        ECHO_SERVICE.serviceId(),
        _ -> {
          connectionCount++;
          return (connection, frame) -> {
            int number = frame.readInt();
            if (number >= 0) {
              connection.beginFrame().writeInt(number);
              connection.endFrame();
            }
          };
        });
    return host;
  }

  private CompletableFuture<Integer> sendNumber(int number) {
    return session.sendRequest(
        ECHO_SERVICE, writer -> writer.writeInt(number), ByteReader::readInt, TIMEOUT);
  }

  private CompletableFuture<Integer> awaitCompletion(CompletableFuture<Integer> response) {
    simulator.runUntil(response::isDone, TIMEOUT.multipliedBy(2));
    return response;
  }
}
