package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.Address;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.gateway.Gateway;
import com.rivanne.operator.OperatorSession;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.netty.NodeCredential;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a node gives to the servers of its optional ports.
 *
 * @param certificate returns the node's current certificate, as the same object until it is renewed
 * @param peers reaches the node ports as this node, on a thread outside the order path
 * @param gateway null unless the node is a gateway
 */
public record ListenerContext(
    ClusterDirectory directory,
    Deployment deployment,
    NodeConfig node,
    Supplier<NodeCredential> certificate,
    OperatorSession peers,
    @Nullable Gateway gateway) {
  /** Returns the address to bind, or null if the node does not have {@code listener}. */
  @Nullable InetSocketAddress findBindAddress(Listener listener) {
    NodeAddresses.Port port = deployment.getAddresses(node).listeners().get(listener);
    return port == null ? null : port.listen().toBindAddress();
  }

  /** Returns where this process reaches its own gateway as a client. */
  Endpoint.ClientPort getClientPort() {
    Address address = Objects.requireNonNull(deployment.getAddresses(node).clientPort()).listen();
    return new Endpoint.ClientPort(address.host(), address.port());
  }
}
