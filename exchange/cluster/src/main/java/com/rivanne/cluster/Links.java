package com.rivanne.cluster;

import com.rivanne.transport.Endpoint;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Keeps a set of connections in step with a changing list of nodes. */
public final class Links {
  private Links() {}

  /** Opens a link to each endpoint of {@code nodes} that has none, and closes all others. */
  public static <T> void updateLinks(
      Map<Endpoint.Service, T> links,
      List<NodeConfig> nodes,
      Function<NodeConfig, List<Endpoint.Service>> endpointsByNode,
      Function<Endpoint.Service, T> opener,
      Consumer<T> closer) {
    Map<Endpoint.Service, T> obsoleteLinks = new LinkedHashMap<>(links);
    for (NodeConfig node : nodes) {
      for (Endpoint.Service endpoint : endpointsByNode.apply(node)) {
        obsoleteLinks.remove(endpoint);
        links.computeIfAbsent(endpoint, opener);
      }
    }
    links.keySet().removeAll(obsoleteLinks.keySet());
    obsoleteLinks.values().forEach(closer);
  }
}
