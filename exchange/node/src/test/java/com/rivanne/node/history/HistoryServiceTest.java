package com.rivanne.node.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HeadRequest;
import com.rivanne.cluster.history.HistoryRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.Refusal;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HistoryServiceTest {
  private final Simulator simulator = new Simulator(1);
  private final List<Object> events = new ArrayList<>();

  @BeforeEach
  void startService() {
    var _ = new HistoryService(simulator.startNode(0, 1));
  }

  @Test
  void shouldTellTheOperatorThatAReplicaIsNotRunning() {
    sendFrame(simulator.startClient(1), new HeadRequest(3)::writeTo);

    assertThat(events).containsExactly(new Refusal("the replica is not running"));
  }

  @Test
  void shouldCloseConnectionOfNodeThatReadsAllFirms() {
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, true);

    sendFrame(simulator.startNode(1, 1), new FillsRequest(3, 0, 1, selection, 1)::writeTo);

    assertThat(events).containsExactly("closed");
  }

  @Test
  void shouldCloseAConnectionWithAnotherVersion() {
    sendFrame(simulator.startClient(1), frame -> frame.writeByte(HistoryRequest.VERSION + 1));

    assertThat(events).containsExactly("closed");
  }

  private void sendFrame(SimulatedHost sender, Consumer<ByteWriter> encoder) {
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            encoder.accept(connection.beginFrame());
            connection.endFrame();
          }

          @Override
          public void onFrame(Connection connection, ByteReader frame) {
            events.add(HistoryResponse.readFrom(frame));
          }

          @Override
          public void onClose(Connection connection, String reason) {
            events.add("closed");
          }
        };
    EventLoop loop = sender.getEventLoop(0);
    loop.execute(() -> loop.connect(new Endpoint.Service(0, 0, ServiceId.HISTORY), handler));
    simulator.runFor(Duration.ofSeconds(1));
  }
}
