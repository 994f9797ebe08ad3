package com.rivanne.web.server;

import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;

/** Gives fuzz targets a connection to the HTTP server without a socket. */
public final class EmbeddedServer {
  private EmbeddedServer() {}

  public static EmbeddedChannel createChannel(Router router) {
    EmbeddedChannel channel = new EmbeddedChannel();
    new WebServer(router, ServerLimits.API)
        .acceptChannel(channel, InetAddress.getLoopbackAddress());
    return channel;
  }
}
