package com.rivanne.server;

import com.rivanne.console.FatalErrors;
import com.rivanne.fix.venue.FixCounters;
import com.rivanne.fix.venue.FixCounters.Counter;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.web.api.ApiServer;
import com.rivanne.web.monitoring.FixMetrics;
import com.rivanne.web.monitoring.MonitoringRoutes;
import com.rivanne.web.server.Router;
import com.rivanne.web.server.ServerLimits;
import com.rivanne.web.server.WebServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's HTTP servers. */
final class WebListeners {
  private static final Logger LOGGER = LoggerFactory.getLogger(WebListeners.class);

  // An HTTP request costs far more than a binary one, mostly in the kernel; see
  // journal/decisions/http/http-api.md.
  private static final int HTTP_THREADS_PER_EVENT_LOOP = 4;

  private WebListeners() {}

  /** A node runs without this port, because monitoring must never stop a replica. */
  static void startMonitoring(
      InetSocketAddress bindAddress, ListenerContext context, FixCounters fix) {
    Path dataDirectory = context.directory().getDataDirectory(context.node().name());
    Router router =
        MonitoringRoutes.createRouter(
            context.node(),
            context.peers(),
            context.certificate(),
            () -> FileStatus.getUsableBytes(dataDirectory),
            () -> readFixMetrics(fix));
    try {
      new WebServer(router, ServerLimits.MONITORING)
          .bind(createLoops("metrics", 1, context).createServerBootstrap(), bindAddress);
    } catch (IOException exception) {
      LOGGER.error("Running without metrics and health checks: {}", exception.getMessage());
    }
  }

  static void startApi(InetSocketAddress bindAddress, ListenerContext context) throws IOException {
    ApiServer.startServer(
        bindAddress,
        context.certificate(),
        Objects.requireNonNull(context.gateway()),
        context.peers(),
        context.getClientPort(),
        createLoops(
            "http", HTTP_THREADS_PER_EVENT_LOOP * context.node().eventLoopCount(), context));
  }

  private static FixMetrics readFixMetrics(FixCounters fix) {
    return new FixMetrics(
        fix.getCount(Counter.SESSIONS),
        fix.getCount(Counter.LOGONS),
        fix.getCount(Counter.REFUSED_LOGONS),
        fix.getCount(Counter.RECEIVED_MESSAGES),
        fix.getCount(Counter.SENT_MESSAGES),
        fix.getCount(Counter.RESEND_REQUESTS));
  }

  private static NettyEventLoops createLoops(String name, int loopCount, ListenerContext context) {
    return NettyEventLoops.createForClient(
        name, loopCount, context.certificate().get().authority(), FatalErrors::haltProcess);
  }
}
