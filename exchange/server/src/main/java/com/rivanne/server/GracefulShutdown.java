package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.FormatVersions;
import com.rivanne.console.AsyncOutputStream;
import com.rivanne.console.ExitCode;
import com.rivanne.gateway.Gateway;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replication.host.ReplicaLoad;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hides a planned stop from clients. It saves nothing, because every start recovers as after a
 * crash.
 */
public final class GracefulShutdown {
  private static final int VERSION = 1;

  private static final Logger LOGGER = LoggerFactory.getLogger(GracefulShutdown.class);
  private static final int HANDOVER_TIMEOUT_IN_ELECTION_TIMEOUTS = 2;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(25);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  private GracefulShutdown() {}

  /** At exit, passes every leadership to a peer that can take it. */
  static void installHandover(NodeReplicas replicas, int electionTimeoutMs) {
    installHook(
        replicas::prepareShutdown,
        () -> replicas.getLoads().stream().noneMatch(ReplicaLoad::leading),
        Duration.ofMillis(electionTimeoutMs).multipliedBy(HANDOVER_TIMEOUT_IN_ELECTION_TIMEOUTS));
  }

  /** At exit, answers the requests that were read, and sends clients to other gateways. */
  static void installDrain(Gateway gateway, Runnable stopListeners) {
    Runnable start =
        () -> {
          // First, because FIX sessions save their state through this gateway.
          stopListeners.run();
          gateway.startDraining();
        };
    installHook(start, gateway::isDrained, DRAIN_TIMEOUT);
  }

  /** Lets the operator cause the same exit as SIGTERM does. */
  static void listenForRequests(Host host) {
    host.listen(0, ServiceId.SHUTDOWN, _ -> GracefulShutdown::handleRequest);
  }

  /** Completes once {@code node} has begun to exit. */
  public static CompletableFuture<?> requestShutdown(
      OperatorSession session, NodeConfig node, Duration timeout) {
    var endpoint = new Endpoint.Service(node.id(), 0, ServiceId.SHUTDOWN);
    return session.sendRequest(
        endpoint, frame -> frame.writeByte(VERSION), ByteReader::readByte, timeout);
  }

  private static void handleRequest(Connection connection, ByteReader frame) {
    OperatorAccess.requireOperator(connection, "a shutdown");
    FormatVersions.checkVersion(frame, VERSION, "shutdown protocol");
    OperatorAccess.logAction(connection, "shutdown", "");
    connection.beginFrame().writeByte(VERSION);
    connection.endFrame();
    Thread.ofPlatform().name("exit").start(() -> Runtime.getRuntime().exit(ExitCode.SUCCESS));
  }

  private static void installHook(Runnable start, BooleanSupplier isDone, Duration timeout) {
    Runnable hook =
        () -> {
          long startNs = System.nanoTime();
          start.run();
          do {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
          } while (!isDone.getAsBoolean() && System.nanoTime() - startNs < timeout.toNanos());
          LOGGER.info(
              "Stopping after a handover of {} ms{}",
              TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs),
              isDone.getAsBoolean() ? "" : ", which is incomplete");
        };
    AsyncOutputStream.addShutdownHook("handover", hook);
  }
}
