package com.rivanne.deployment.planning;

import com.rivanne.cluster.Role;
import com.rivanne.configuration.Address;
import org.jspecify.annotations.Nullable;

/**
 * One row of a host list, which is one node.
 *
 * @param address the node port; the node's other ports follow it
 * @param zone empty if the list has only racks
 * @param rack empty if the list has only zones
 * @param clientHost the name under which firms reach a gateway, if it is not the host's
 */
public record HostEntry(
    Address address,
    Role role,
    String zone,
    String rack,
    int coreCount,
    @Nullable String clientHost) {
  /** The number of consecutive ports that a node reserves. */
  static final int PORT_COUNT = 10;

  /** Returns the zone and the rack, because rack names can repeat between zones. */
  String getRackPath() {
    return zone + (zone.isEmpty() || rack.isEmpty() ? "" : "/") + rack;
  }
}
