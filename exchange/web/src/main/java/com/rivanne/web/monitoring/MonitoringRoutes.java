package com.rivanne.web.monitoring;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.NodeReport;
import com.rivanne.operator.status.ReadinessCollector;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.web.server.Router;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A node's metrics and health checks. Each asks the node for its status through its node port, so
 * an answer shows that the port, the certificate and every event loop work.
 */
public final class MonitoringRoutes {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);

  private MonitoringRoutes() {}

  private record HealthBody(boolean healthy, @Nullable String problem) {}

  /** {@code usableBytes} is ignored on a gateway, and {@code fix} on other nodes. */
  public static Router createRouter(
      NodeConfig node,
      OperatorSession peers,
      Supplier<NodeCredential> certificate,
      LongSupplier usableBytes,
      Supplier<FixMetrics> fix) {
    StatusCollector collector = new StatusCollector(peers, STATUS_TIMEOUT);
    SharedResult<NodeReport> report =
        SharedResult.createSerial(
            () ->
                collector
                    .sendRequests(List.of(node), StatusRequest.GET_STATUS)
                    .thenApply(List::getFirst));
    SharedResult<NodeReport> readiness =
        SharedResult.createSerial(
            new ReadinessCollector(node, peers, STATUS_TIMEOUT)::collectReport);
    NodeMetrics metrics = new NodeMetrics(certificate, usableBytes, fix);
    // Asynchronous, because reading the free space blocks while the disk is stalled.
    SharedResult<WebResponse> scrape =
        SharedResult.createSerial(
            () -> readiness.getResult().thenApplyAsync(metrics::formatMetrics));

    Router router = new Router();
    router.addRoute("GET", "/metrics", request -> scrape.awaitResult(request.scope()));
    router.addRoute(
        "GET",
        "/health/live",
        request ->
            report.awaitResult(request.scope()).thenApply(own -> createResponse(own.failure())));
    router.addRoute(
        "GET",
        "/health/ready",
        request ->
            readiness
                .awaitResult(request.scope())
                .thenApply(own -> createResponse(findReadinessProblem(own))));
    return router;
  }

  /**
   * Returns an empty string for a ready node. One unavailable shard must not make every gateway
   * unready.
   */
  static String findReadinessProblem(NodeReport report) {
    NodeStatus status = report.status();
    if (status == null) {
      return report.failure();
    }
    if (report.getState() != NodeReport.State.UP) {
      return status.started() ? "a replica has not caught up" : "the node is starting or stopping";
    }
    return status.unreachableShards().size() == status.activity().getShardCount()
        ? "no shard is reachable"
        : "";
  }

  private static WebResponse createResponse(String problem) {
    return problem.isEmpty()
        ? WebResponse.ofJson(new HealthBody(true, null))
        : WebResponse.ofJson(
            HttpResponseStatus.SERVICE_UNAVAILABLE, new HealthBody(false, problem));
  }
}
