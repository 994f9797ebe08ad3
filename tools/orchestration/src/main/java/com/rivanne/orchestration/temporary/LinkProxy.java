package com.rivanne.orchestration.temporary;

import com.rivanne.configuration.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards the TCP connections that one node opens to another. A blocked gate withholds bytes and
 * the close of a connection until it opens again, which is what an application sees when a network
 * drops packets and TCP retransmits them later.
 */
final class LinkProxy implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LinkProxy.class);
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int ACCEPT_BACKLOG = 256;
  private static final int END_OF_STREAM = -1;

  private final Address target;
  private final TrafficGate forwardGate;
  private final TrafficGate reverseGate;
  private final ServerSocket listener;
  // Interrupting a virtual thread closes the socket on which it is blocked.
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  LinkProxy(Address target, TrafficGate forwardGate, TrafficGate reverseGate) throws IOException {
    this.target = target;
    this.forwardGate = forwardGate;
    this.reverseGate = reverseGate;
    listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.ofLiteral(target.host()));
    startTask(this::acceptConnections);
  }

  Address getAddress() {
    return new Address(target.host(), listener.getLocalPort());
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }

  private void acceptConnections() throws IOException {
    while (true) {
      Socket inbound = listener.accept();
      startTask(() -> forwardConnection(inbound));
    }
  }

  private void forwardConnection(Socket inbound) throws IOException, InterruptedException {
    try (inbound) {
      // A TCP handshake needs both directions.
      forwardGate.waitUntilOpen();
      reverseGate.waitUntilOpen();
      try (Socket outbound = new Socket(listener.getInetAddress(), target.port())) {
        startTask(() -> copyBytes(outbound, inbound, reverseGate));
        copyBytes(inbound, outbound, forwardGate);
      }
    }
  }

  /** Copies until {@code source} ends, and then closes {@code destination}. */
  private static void copyBytes(Socket source, Socket destination, TrafficGate gate)
      throws IOException, InterruptedException {
    destination.setTcpNoDelay(true);
    byte[] buffer = new byte[BUFFER_BYTES];
    while (true) {
      int length = readBytes(source, buffer);
      gate.waitForRetransmission();
      gate.waitUntilOpen();
      if (length == END_OF_STREAM) {
        destination.close();
        return;
      }
      destination.getOutputStream().write(buffer, 0, length);
    }
  }

  private static int readBytes(Socket source, byte[] buffer) {
    try {
      return source.getInputStream().read(buffer);
    } catch (IOException exception) {
      // A reset must pass the gate like an orderly close.
      return END_OF_STREAM;
    }
  }

  private void startTask(SocketTask task) {
    threads.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException | RejectedExecutionException exception) {
            LOGGER.debug("Stopped forwarding to {}", target, exception);
          }
        });
  }

  private interface SocketTask {
    void run() throws IOException, InterruptedException;
  }
}
