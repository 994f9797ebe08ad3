package com.rivanne.client;

import com.rivanne.protocol.GatewayList;
import com.rivanne.transport.Endpoint;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Applies the gateways' announcements to the addresses with which a session was opened. Owned by
 * the session's event loop.
 */
final class GatewayDirectory {
  // Null until an announcement has had an address of the session.
  private @Nullable GatewayList latest;

  /**
   * Returns {@code current} without the gateways that {@code list} has removed, and with those that
   * it has added. Each of those takes a random index, so it becomes the preferred gateway of an
   * equal share of the sessions.
   */
  List<Endpoint.ClientPort> applyList(
      List<Endpoint.ClientPort> current, GatewayList list, RandomGenerator random) {
    if (latest != null && list.revision() <= latest.revision()) {
      return current;
    }
    List<Endpoint.ClientPort> announced = listPorts(list);
    if (latest == null && Collections.disjoint(announced, current)) {
      // The session reaches the cluster through a proxy, or by other names.
      return current;
    }
    List<Endpoint.ClientPort> previous = latest != null ? listPorts(latest) : List.of();
    boolean isChosenSubset = latest == null && announced.containsAll(current);
    latest = list;
    if (isChosenSubset) {
      return current;
    }
    List<Endpoint.ClientPort> updated = new ArrayList<>(current);
    // A subset can also be an outdated list, so a session that loses a gateway takes all others.
    boolean hasLostGateway =
        updated.removeIf(port -> previous.contains(port) && !announced.contains(port));
    for (Endpoint.ClientPort port : announced) {
      if ((hasLostGateway || !previous.contains(port)) && !updated.contains(port)) {
        updated.add(random.nextInt(updated.size() + 1), port);
      }
    }
    return updated;
  }

  private static List<Endpoint.ClientPort> listPorts(GatewayList list) {
    return list.addresses().stream()
        .map(address -> new Endpoint.ClientPort(address.host(), address.port()))
        .toList();
  }
}
