package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.ReportCursor;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.recovery.AccessClient;
import com.rivanne.transport.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What clients must see after a restore or recovery. {@code waiter} runs until a condition holds.
 */
record RecoveryChecks(
    RunContext run, SimulatedCluster cluster, BiConsumer<String, BooleanSupplier> waiter) {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Requires that every gateway refuses a valid token, and names the closure as the cause. */
  void checkClosed() {
    var collector = new StatusCollector(openOperatorSession(), TIMEOUT);
    // Gateways poll the ledger once a second.
    run.simulator().runFor(Duration.ofSeconds(2));
    for (Endpoint.ClientPort gateway : cluster.getClientPorts()) {
      Probe probe = new Probe(List.of(gateway), ReportCursor.NOW);
      waiter.accept("a gateway says that it is closed", () -> probe.loggedOn || probe.closureSeen);
      checkRule(
          !probe.loggedOn, "no client logs on before the operator reopens the venue", gateway);
      probe.session.close();
    }
    checkRule(
        awaitResult(collector.collectStatus()).isClosedToClients(),
        "status shows the closure",
        cluster.getNodes());
  }

  /** Returns the history ID under which the venue has reopened. */
  long reopenVenue() {
    OperatorSession session = openOperatorSession();
    var client = new AccessClient(session, TIMEOUT);
    long historyId = awaitResult(client.reopenVenue(awaitResult(client.readAccess()))).historyId();
    awaitResult(new CredentialClient(session, TIMEOUT).refreshGateways());
    return historyId;
  }

  /** Requires that {@code cursor} is refused at its first logon, or else is served. */
  void checkCursor(ReportCursor cursor, boolean historyChanged) {
    Probe probe = new Probe(cluster.getClientPorts(), ReportCursor.parse(cursor.toString()));
    waiter.accept("a cursor is refused or served", () -> probe.failure != null || probe.served);
    SessionError failure = probe.failure;
    checkRule(
        historyChanged
            ? !probe.served
                && failure != null
                && failure.code() == SessionError.Code.HISTORY_CHANGED
            : failure == null,
        "a cursor is refused if and only if the history has changed",
        cursor,
        String.valueOf(failure));
    probe.session.close();
  }

  private OperatorSession openOperatorSession() {
    return cluster.openOperatorSession();
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    waiter.accept("the operator's command completes", future::isDone);
    return future.join();
  }

  /** A session that subscribes from a cursor at its first logon. */
  private final class Probe implements SessionListener {
    private final ReportCursor cursor;
    private final ClientSession session;
    private boolean loggedOn;
    private boolean closureSeen;
    private boolean served;
    private @Nullable SessionError failure;

    Probe(List<Endpoint.ClientPort> gateways, ReportCursor cursor) {
      this.cursor = cursor;
      session =
          new SessionGroup(cluster.startClientHost().getEventLoop(0))
              .openSession(gateways, SimulatedCluster.TOKEN, ClientOptions.DEFAULT, this);
    }

    @Override
    public void onLogon(LogonAccepted logon) {
      if (!loggedOn) {
        loggedOn = true;
        session.subscribe(FirmSet.of(1), ReportTopic.ALL_MASK, cursor);
      }
    }

    @Override
    public void onDisconnect(String reason) {
      closureSeen |= reason.contains(ClientAccess.CLOSED_MESSAGE);
    }

    @Override
    public void onProgress(int shard, long openEpoch) {
      served = true;
    }

    @Override
    public void onFailure(SessionError error) {
      failure = error;
    }
  }
}
