package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import java.util.Map;

/** A node's outbound shared links: one for each peer and service. Thread-safe. */
final class LinkPool {
  private record Key(int nodeId, int incarnation, int serviceId, NettyEventLoop owner) {}

  private final java.util.List<NettyEventLoop> owners;
  private final NodeResolver resolver;
  private final Map<Key, OutboundLink> links = new java.util.concurrent.ConcurrentHashMap<>();

  LinkPool(java.util.List<NettyEventLoop> owners, NodeResolver resolver) {
    this.owners = owners;
    this.resolver = resolver;
  }

  boolean carriesService(Endpoint.Service service) {
    if (service.loopIndex() == Preamble.ALL_LOOPS || LinkTrial.MODE.equals("direct")) {
      return false;
    }
    return resolver.usesSharedLink(service) || LinkTrial.FORCED.contains("" + service.serviceId());
  }

  /** Starts to connect {@code loop}, which must be the caller's, to {@code service}. */
  Connection openStream(NettyEventLoop loop, Endpoint.Service service, ConnectionHandler handler) {
    NettyEventLoop linkLoop =
        LinkTrial.MODE.startsWith("dialer") ? loop : owners.get(service.nodeId() % owners.size());
    StreamRelay relay = new StreamRelay(linkLoop, loop, service.nodeId());
    relay.getStream().setHandler(handler);
    linkLoop.handOff(() -> getOrOpenLink(linkLoop, service).openStream(relay, service.loopIndex()));
    return relay.getStream();
  }

  private OutboundLink getOrOpenLink(NettyEventLoop linkLoop, Endpoint.Service service) {
    int nodeId = service.nodeId();
    return links.compute(
        new Key(nodeId, resolver.getIncarnation(nodeId), service.serviceId(), linkLoop),
        (key, link) ->
            link == null || link.isClosed()
                ? new OutboundLink(linkLoop, nodeId, service.serviceId())
                : link);
  }
}
