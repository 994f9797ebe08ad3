package com.rivanne.node.ledger;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.CredentialsRequest;
import com.rivanne.cluster.ledger.CreditRequest;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.ScheduleRequest;
import com.rivanne.cluster.ledger.SettledEpochRequest;
import com.rivanne.cluster.ledger.SwapRequest;
import com.rivanne.cluster.ledger.SwapResponse;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link ServiceId#LEDGER} to gateways and the operator. Settled epochs are immutable, so
 * any replica can answer for those that it has applied. Owned by the ledger's event loop.
 */
final class NetsService implements Acceptor {
  private static final long MAX_QUEUED_BYTES = 32L << 20;
  private static final int MAX_PENDING_CONFIRMATIONS = 1024;
  // Much less than an epoch. A reader that gets an empty page turns to another replica.
  private static final int SLOW_NODE_MAX_WAIT_MS = 10;

  private final EventLoop loop;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private @Nullable LedgerStateMachine stateMachine;

  NetsService(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the last applied epoch, or 0 while the replica is being restored. */
  long getSettledEpoch() {
    return stateMachine == null ? 0 : stateMachine.getSettledEpoch();
  }

  String getZoneRulesVersion() {
    return stateMachine == null ? "" : stateMachine.getZoneRulesVersion();
  }

  @Nullable String describeLateStep() {
    return stateMachine == null ? null : stateMachine.describeLateStep();
  }

  void startServing(LedgerStateMachine started) {
    stateMachine = started;
  }

  /** Closes all connections, so that their readers turn to another replica at once. */
  void stopServing() {
    stateMachine = null;
    sessions.forEach(session -> session.connection.close());
  }

  boolean hasWaitingReader() {
    return sessions.stream().anyMatch(session -> session.waitingRequest != null);
  }

  void onEpochSettled() {
    sessions.forEach(Session::answerIfReady);
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    Session session = new Session(connection);
    sessions.add(session);
    return session;
  }

  /** One reader, with at most one unanswered nets request and one read on a worker. */
  private final class Session implements ConnectionHandler {
    private final Connection connection;
    // Set until its read starts. If it is set again by the end of that read, the read is obsolete.
    private @Nullable NetsRequest waitingRequest;
    private EventLoop.@Nullable Timer waitTimer;
    private boolean reading;
    private boolean readingBalances;
    private int pendingConfirmationCount;

    Session(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      if (stateMachine == null
          || connection.getQueuedBytes() > MAX_QUEUED_BYTES
          || pendingConfirmationCount >= MAX_PENDING_CONFIRMATIONS) {
        connection.close();
        return;
      }
      switch (LedgerMessage.readFrom(frame)) {
        case NetsRequest request -> replaceRequest(request);
        case SettledEpochRequest request -> {
          pendingConfirmationCount++;
          stateMachine.readSettledEpoch(request.requestId(), this::onReadConfirmed);
        }
        case CalendarRequest request -> {
          if (request.command() != null) {
            OperatorAccess.requireOperator(connection, "a day command");
            OperatorAccess.logAction(connection, "day", request.command());
          }
          pendingConfirmationCount++;
          stateMachine.readCalendar(request, this::onReadConfirmed);
        }
        case ScheduleRequest request -> {
          if (request.change() != null) {
            OperatorAccess.requireOperator(connection, "a change of the schedule");
            OperatorAccess.logAction(connection, "schedule", request.change());
          }
          pendingConfirmationCount++;
          stateMachine.readSchedule(request, this::onReadConfirmed);
        }
        case CredentialsRequest request -> {
          if (request.change() != null) {
            OperatorAccess.requireOperator(connection, "a credential change");
            Credential credential = request.change().credential();
            OperatorAccess.logAction(
                connection,
                request.change().revokes() ? "revoke_credential" : "issue_credential",
                credential.name() + " for firms " + credential.firms());
          }
          if (request.accessChange() != null) {
            OperatorAccess.requireOperator(connection, "closing or reopening the venue");
            OperatorAccess.logAction(connection, "client_access", request.accessChange());
          }
          pendingConfirmationCount++;
          stateMachine.getCredentials().handleRequest(request, this::onReadConfirmed);
        }
        case CreditRequest request -> {
          pendingConfirmationCount++;
          stateMachine.readCredit(request, this::onReadConfirmed);
        }
        case SwapRequest(var request) ->
            stateMachine.proposeSwap(
                request,
                stored ->
                    new SwapResponse(new CheckpointResponse(request.swapId(), stored))
                        .send(connection));
        case BalancesRequest request -> {
          if (readingBalances) {
            throw new MalformedDataException(request + " must wait for the previous response");
          }
          readingBalances = true;
          stateMachine.readBalances(request, this::onBalancesRead);
        }
        case LedgerMessage other ->
            throw new MalformedDataException(
                "expected a request, found " + other.getClass().getSimpleName());
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      clearRequest();
      sessions.remove(this);
    }

    private void replaceRequest(NetsRequest request) {
      clearRequest();
      waitingRequest = request;
      if (request.from().epoch() > getSettledEpoch()) {
        boolean isSlow = stateMachine != null && stateMachine.isNodeSlow();
        long maxWaitNs =
            TimeUnit.MILLISECONDS.toNanos(
                isSlow
                    ? Math.min(request.maxWaitMs(), SLOW_NODE_MAX_WAIT_MS)
                    : request.maxWaitMs());
        waitTimer = loop.schedule(maxWaitNs, this::onWaitTimeout);
        if (stateMachine != null) {
          stateMachine.onReaderWaiting();
        }
      }
      answerIfReady();
    }

    private void onWaitTimeout() {
      waitTimer = null;
      answerIfReady();
    }

    private void answerIfReady() {
      NetsRequest request = waitingRequest;
      if (request == null || reading || stateMachine == null) {
        return;
      }
      if (waitTimer == null || request.from().epoch() <= getSettledEpoch()) {
        reading = true;
        stateMachine.readPage(request, this::onPageRead);
        clearRequest();
      }
    }

    private void onBalancesRead(LedgerMessage page) {
      readingBalances = false;
      page.send(connection);
    }

    private void onPageRead(LedgerMessage page) {
      reading = false;
      if (waitingRequest == null) {
        page.send(connection);
      }
      answerIfReady();
    }

    private void onReadConfirmed(LedgerMessage response) {
      pendingConfirmationCount--;
      response.send(connection);
    }

    private void clearRequest() {
      waitingRequest = null;
      if (waitTimer != null) {
        waitTimer.cancel();
        waitTimer = null;
      }
    }
  }
}
