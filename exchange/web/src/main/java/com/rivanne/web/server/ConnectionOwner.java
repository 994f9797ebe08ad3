package com.rivanne.web.server;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpResponseStatus;

/**
 * Attributes one connection to the credential of its latest valid token. Owned by the connection's
 * thread.
 */
final class ConnectionOwner {
  private final Channel channel;
  private final ConnectionTable connections;
  private final WebServer.OwnerResolver resolver;
  private String owner = ConnectionTable.ANONYMOUS;
  private String ownerAuthorization = "";

  ConnectionOwner(Channel channel, ConnectionTable connections, WebServer.OwnerResolver resolver) {
    this.channel = channel;
    this.connections = connections;
    this.resolver = resolver;
  }

  /** Returns a request's owner, or throws {@link WebException} if that has too many connections. */
  String identifyRequest(String authorization) {
    if (authorization.equals(ownerAuthorization)) {
      return owner;
    }
    String requestOwner = resolver.findOwner(authorization);
    if (requestOwner == null) {
      return ConnectionTable.ANONYMOUS;
    }
    if (!requestOwner.equals(owner) && !connections.tryAssignOwner(channel, requestOwner)) {
      throw new WebException(
          HttpResponseStatus.TOO_MANY_REQUESTS,
          "this credential has too many connections to this gateway");
    }
    owner = requestOwner;
    ownerAuthorization = authorization;
    return owner;
  }

  /** Call once the connection is closed, and none of its requests is in progress. */
  void releaseConnection() {
    connections.removeChannel(channel);
  }

  boolean isRevoked() {
    return !owner.equals(ConnectionTable.ANONYMOUS)
        && resolver.findOwner(ownerAuthorization) == null;
  }
}
