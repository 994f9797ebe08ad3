package com.rivanne.peerbenchmarks;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Consecutive loopback ports for all replicas. */
record PortRange(int firstPort) {
  static final String HOST = "127.0.0.1";
  static final int PORTS_PER_REPLICA = 5;
  private static final int MAX_ATTEMPT_COUNT = 100;

  /** Searches below the ephemeral range, so that no outgoing socket takes a port meanwhile. */
  static PortRange findFreeRange(int groupCount) throws IOException {
    int portCount = groupCount * Peer.SERVER_COUNT * PORTS_PER_REPLICA;
    return new PortRange(
        ThreadLocalRandom.current()
            .ints(MAX_ATTEMPT_COUNT, 10_000, 30_000)
            .filter(first -> IntStream.range(first, first + portCount).allMatch(PortRange::isFree))
            .findFirst()
            .orElseThrow(() -> new IOException("no " + portCount + " consecutive ports are free")));
  }

  String formatEndpoint(int group, int serverIndex, int portIndex) {
    int replicaIndex = group * Peer.SERVER_COUNT + serverIndex;
    return HOST + ":" + (firstPort + replicaIndex * PORTS_PER_REPLICA + portIndex);
  }

  private static boolean isFree(int port) {
    InetAddress address = InetAddress.ofLiteral(HOST);
    try (var _ = new ServerSocket(port, 0, address);
        var _ = new DatagramSocket(port, address)) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
