package com.rivanne.server;

import com.rivanne.configuration.Listener;
import com.rivanne.fix.FixServer;
import com.rivanne.fix.venue.FixCounters;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Objects;

/** Starts the servers of a node's optional ports. They run until the process ends. */
final class NodeListeners {
  private NodeListeners() {}

  /** Returns what a planned stop must run. */
  static Runnable startListeners(ListenerContext context) throws IOException {
    InetSocketAddress httpAddress = context.findBindAddress(Listener.HTTP);
    if (httpAddress != null) {
      WebListeners.startApi(httpAddress, context);
    }
    InetSocketAddress fixAddress = context.findBindAddress(Listener.FIX);
    FixServer fix =
        fixAddress == null
            ? null
            : FixServer.startServer(
                fixAddress,
                context.getClientPort(),
                Objects.requireNonNull(context.gateway())::getLatestTradingDay,
                context.deployment().currency(),
                context.node().eventLoopCount(),
                context.certificate());
    InetSocketAddress metricsAddress = context.findBindAddress(Listener.METRICS);
    if (metricsAddress != null) {
      WebListeners.startMonitoring(
          metricsAddress, context, fix == null ? new FixCounters() : fix.getCounters());
    }
    return fix == null ? () -> {} : fix::stopSessions;
  }
}
