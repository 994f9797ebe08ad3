package com.rivanne.deployment.planning;

import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.console.CommandException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds free loopback ports below the ephemeral range, where an outgoing connection cannot take the
 * port of a stopped node. A port also looks free until its node has started, so all allocators of a
 * process share one sequence. It begins at the system property {@value #FIRST_PORT_PROPERTY}, or
 * else at a random port, so that the clusters of different processes rarely overlap.
 */
public final class PortAllocator {
  private static final String FIRST_PORT_PROPERTY = "rivanne.firstPort";
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int MIN_PORT = 10_000;
  private static final int MIN_PORT_COUNT = 1000;
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
  private static final AtomicLong NEXT_OFFSET =
      new AtomicLong(
          Long.getLong(FIRST_PORT_PROPERTY, ThreadLocalRandom.current().nextInt()) - MIN_PORT);

  private final int portCount;
  private int triedCount;

  public PortAllocator() {
    this(Path.of("/proc/sys/net/ipv4/ip_local_port_range"));
  }

  PortAllocator(Path ephemeralRangeFile) {
    portCount = Math.max(MIN_PORT_COUNT, readFirstEphemeralPort(ephemeralRangeFile) - MIN_PORT);
  }

  /** Skips {@code count} ports, and returns the JVM option that gives them to a child process. */
  public static String reservePorts(int count) {
    return "-D" + FIRST_PORT_PROPERTY + "=" + (MIN_PORT + NEXT_OFFSET.getAndAdd(count));
  }

  /** Allocates every port that a node with {@code role} can have. */
  public NodeAddresses allocateAddresses(Role role) {
    NodeAddresses.Port nodePort = allocatePort();
    NodeAddresses.Port clientPort = role == Role.GATEWAY ? allocatePort() : null;
    Map<Listener, NodeAddresses.Port> listeners = new EnumMap<>(Listener.class);
    for (Listener listener : Listener.values()) {
      if (listener.isAvailableOn(role)) {
        listeners.put(listener, allocatePort());
      }
    }
    return new NodeAddresses(nodePort, clientPort, listeners, 0, null);
  }

  public NodeAddresses.Port allocatePort() {
    while (triedCount++ < portCount) {
      int port = MIN_PORT + Math.floorMod(NEXT_OFFSET.getAndIncrement(), portCount);
      if (isFree(port)) {
        Address address = new Address(LOOPBACK_HOST, port);
        return new NodeAddresses.Port(address, address);
      }
    }
    throw new CommandException(
        "no free loopback port from " + MIN_PORT + " to " + (MIN_PORT + portCount - 1));
  }

  private static int readFirstEphemeralPort(Path rangeFile) {
    try (Scanner range = new Scanner(rangeFile, StandardCharsets.US_ASCII)) {
      return range.nextInt();
    } catch (IOException exception) {
      // Only Linux has the file.
      return DEFAULT_FIRST_EPHEMERAL_PORT;
    }
  }

  private static boolean isFree(int port) {
    try (var _ = new ServerSocket(port, 1, InetAddress.ofLiteral(LOOPBACK_HOST))) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
