package com.rivanne.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.transport.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import org.junit.jupiter.api.Test;

/** The server listens only on the second address that the test resource {@code hosts} lists. */
class DialerTest extends HostFixture {
  private static final String HOST_NAME = "two-addresses.test";

  @Override
  public InetSocketAddress findAddress(int nodeId) {
    return InetSocketAddress.createUnresolved(HOST_NAME, super.findAddress(nodeId).getPort());
  }

  @Test
  void shouldReachANodeWhoseFirstAddressRefuses() throws Exception {
    assertThat(connectAndSend(dialerLoop, ECHO_SERVICE, PAYLOAD).awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldReachAClientPortWhoseFirstAddressIsSilent() throws Exception {
    server.listenForClients(0, _ -> HostFixture::echoFrame);
    int port = server.getClientAddress().getPort();
    listenWithFullBacklog(port);

    RecordingHandler handler =
        connectAndSend(dialerLoop, new Endpoint.ClientPort(HOST_NAME, port), PAYLOAD);

    assertThat(handler.awaitFrame()).isEqualTo(PAYLOAD);
  }

  @Test
  void shouldReportTheFailureOnceEveryAddressHasRefused() throws Exception {
    try (Socket unconnected = new Socket()) {
      unconnected.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      var endpoint = new Endpoint.ClientPort(HOST_NAME, unconnected.getLocalPort());

      assertRefused(connectAndSend(dialerLoop, endpoint), "refused");
    }
  }

  /** The kernel drops further connection requests to the first address without an answer. */
  private void listenWithFullBacklog(int port) throws IOException {
    var listener = new ServerSocket(port, 1, InetAddress.getAllByName(HOST_NAME)[0]);
    resources.add(listener);
    try {
      while (true) {
        Socket socket = new Socket();
        resources.add(socket);
        socket.connect(listener.getLocalSocketAddress(), 200);
      }
    } catch (SocketTimeoutException _) {
      // The backlog is full.
    }
  }
}
