package com.rivanne.cli.local;

import com.rivanne.cli.CommandException;
import com.rivanne.cli.config.Address;
import com.rivanne.cli.config.NodeAddresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds free loopback ports below the ephemeral range, where an outgoing connection cannot take the
 * port of a stopped node. The first port is random, so that clusters rarely overlap.
 */
final class PortAllocator {
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int MIN_PORT = 10_000;
  private static final int FIRST_EPHEMERAL_PORT = 32_768;
  private static final int PORT_COUNT = FIRST_EPHEMERAL_PORT - MIN_PORT;

  private final int firstOffset = ThreadLocalRandom.current().nextInt(PORT_COUNT);
  private int triedCount;

  NodeAddresses.Port allocatePort() {
    while (triedCount < PORT_COUNT) {
      int port = MIN_PORT + (firstOffset + triedCount++) % PORT_COUNT;
      if (isFree(port)) {
        Address address = new Address(LOOPBACK_HOST, port);
        return new NodeAddresses.Port(address, address);
      }
    }
    throw new CommandException(
        "no free loopback port from " + MIN_PORT + " to " + (FIRST_EPHEMERAL_PORT - 1));
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LOOPBACK_HOST))) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
