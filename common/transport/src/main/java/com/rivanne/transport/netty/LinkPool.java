package com.rivanne.transport.netty;

import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import java.util.HashMap;
import java.util.Map;

/** A node's outbound shared links: one for each peer and service. Thread-safe. */
final class LinkPool {
  private record Key(int nodeId, long incarnation, int serviceId) {}

  private final NettyEventLoop linkLoop;
  private final NodeResolver resolver;
  // Owned by linkLoop.
  private final Map<Key, OutboundLink> links = new HashMap<>();

  LinkPool(NettyEventLoop linkLoop, NodeResolver resolver) {
    this.linkLoop = linkLoop;
    this.resolver = resolver;
  }

  boolean carriesService(Endpoint.Service service) {
    return service.loopIndex() != Preamble.ALL_LOOPS && resolver.usesSharedLink(service);
  }

  /** Starts to connect {@code loop}, which must be the caller's, to {@code service}. */
  Connection openStream(NettyEventLoop loop, Endpoint.Service service, ConnectionHandler handler) {
    StreamRelay relay = new StreamRelay(linkLoop, loop, service.nodeId());
    relay.getStream().setHandler(handler);
    linkLoop.execute(() -> getOrOpenLink(service).openStream(relay, service.loopIndex()));
    return relay.getStream();
  }

  private OutboundLink getOrOpenLink(Endpoint.Service service) {
    int nodeId = service.nodeId();
    return links.compute(
        new Key(nodeId, resolver.getIncarnation(nodeId), service.serviceId()),
        (key, link) ->
            link == null || link.isClosed()
                ? new OutboundLink(linkLoop, nodeId, service.serviceId())
                : link);
  }
}
