package com.rivanne.transport.netty;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link NettyHost} needs to start.
 *
 * @param nodeAddress where the node port binds
 * @param clientAddress where the client port binds; null unless the node is a gateway
 */
public record HostSettings(
    int nodeId,
    int eventLoopCount,
    InetSocketAddress nodeAddress,
    @Nullable InetSocketAddress clientAddress,
    NodeCredential credential,
    NodeResolver resolver) {}
