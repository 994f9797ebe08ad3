package com.rivanne.protocol;

import java.util.List;

/**
 * The client ports of a cluster's gateways.
 *
 * @param revision of the topology; of two lists, the one with the lower revision is outdated
 */
public record GatewayList(int revision, List<Address> addresses) {
  /** The first schema version with this message. */
  public static final int SINCE_VERSION = 2;

  /** The list of a gateway that knows no addresses, which is never sent. */
  public static final GatewayList EMPTY = new GatewayList(0, List.of());

  private static final int MAX_PORT = 65_535;

  public GatewayList {
    addresses = List.copyOf(addresses);
  }

  /** An IPv6 {@code host} is in brackets, as in a credential file. */
  public record Address(String host, int port) {
    public Address {
      if (host.isEmpty() || port < 1 || port > MAX_PORT) {
        throw new IllegalArgumentException("invalid gateway host '" + host + "' or port " + port);
      }
    }
  }
}
