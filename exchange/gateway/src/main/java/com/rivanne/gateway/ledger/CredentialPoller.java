package com.rivanne.gateway.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.cluster.ledger.CredentialsResponse;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.FormatVersions;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Keeps an {@link Authenticator} equal to the ledger's credentials. Every read is linearizable, so
 * a gateway that starts after a revocation never accepts its token. Owned by the first event loop.
 */
public final class CredentialPoller {
  private static final long POLL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long UNREACHABLE_TICKS = TimeUnit.SECONDS.toNanos(5) / LoopContext.TICK_NS;

  private final List<EventLoop> loops;
  private final Authenticator authenticator;
  private final CredentialsCopy copy = new CredentialsCopy();
  private final Set<Connection> waitingOperators = new LinkedHashSet<>();
  private final LedgerPoller ledger;
  private long ticksSinceResponse;

  private CredentialPoller(
      List<EventLoop> loops, LedgerPoller ledger, Authenticator authenticator) {
    this.loops = loops;
    this.ledger = ledger;
    this.authenticator = authenticator;
  }

  /** Polls until {@code host} stops. Thread-safe. */
  public static Authenticator startPolling(Host host, ClusterConfig cluster) {
    Authenticator authenticator = new Authenticator();
    EventLoop loop = host.getEventLoops().getFirst();
    loop.execute(
        () -> {
          var poller =
              new CredentialPoller(
                  host.getEventLoops(), new LedgerPoller(loop, cluster), authenticator);
          loop.scheduleRepeating(LoopContext.TICK_NS, poller::onTick);
          loop.scheduleRepeating(POLL_INTERVAL_NS, poller::startReadIfIdle);
          host.listen(0, ServiceId.CREDENTIAL_REFRESH, _ -> poller.new RefreshHandler());
          poller.startRead();
        });
    return authenticator;
  }

  private void onTick() {
    ledger.onTick();
    authenticator.setLedgerUnreachable(++ticksSinceResponse > UNREACHABLE_TICKS);
    if (!authenticator.isReady() || authenticator.isReadRequested()) {
      startReadIfIdle();
    }
  }

  private void startReadIfIdle() {
    if (ledger.isIdle()) {
      startRead();
    }
  }

  private void startRead() {
    long roundCount = authenticator.getSeenRoundCount();
    long readNumber = authenticator.startRead();
    ledger.requestCredentials(copy, response -> onResponse(response, roundCount, readNumber));
  }

  private void onResponse(CredentialsResponse response, long roundCount, long readNumber) {
    ticksSinceResponse = 0;
    authenticator.setLedgerUnreachable(false);
    copy.applyResponse(response);
    // Other threads log clients on meanwhile, so a closure precedes its credentials, and a
    // reopening follows them.
    if (response.access().closed() || !authenticator.isReady()) {
      authenticator.replaceAccess(response.access());
    }
    if (response.firstIndex() == 0 || !response.changes().isEmpty()) {
      authenticator.replaceCredentials(
          copy.getTable().getValidCredentials(), copy.getTable()::getCheckpointOwner);
    }
    authenticator.replaceAccess(response.access());
    authenticator.markRoundsCovered(roundCount);
    authenticator.markReadApplied(readNumber);
    if (!waitingOperators.isEmpty()) {
      List<Connection> operators = List.copyOf(waitingOperators);
      waitingOperators.clear();
      runAfterQueuedTasks(0, () -> operators.forEach(CredentialPoller::sendConfirmation));
    }
  }

  /**
   * Each loop closes its revoked sessions in a queued task, and accepts their orders until then.
   */
  private void runAfterQueuedTasks(int loopIndex, Runnable action) {
    if (loopIndex == loops.size()) {
      loops.getFirst().execute(action);
    } else {
      loops.get(loopIndex).execute(() -> runAfterQueuedTasks(loopIndex + 1, action));
    }
  }

  private static void sendConfirmation(Connection operator) {
    operator.beginFrame().writeByte(LedgerMessage.VERSION);
    operator.endFrame();
  }

  /** Echoes a request's version byte once a read that began after the request is in effect. */
  private final class RefreshHandler implements ConnectionHandler {
    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      FormatVersions.checkVersion(frame, LedgerMessage.VERSION, "credential refresh");
      waitingOperators.add(connection);
      startRead();
    }

    @Override
    public void onClose(Connection connection, String reason) {
      waitingOperators.remove(connection);
    }
  }
}
