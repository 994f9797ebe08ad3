package com.rivanne.operator.read;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.cluster.ledger.CredentialsRequest;
import com.rivanne.cluster.ledger.CredentialsResponse;
import com.rivanne.cluster.ledger.EpochsArchived;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.ScheduleRequest;
import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.ledger.SettledEpochRequest;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.GroupCaller;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.UnusableResponseException;
import com.rivanne.protocol.FirmSet;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads settled epochs. A failure is an {@link OperatorException}. Thread-safe. */
public final class LedgerClient implements LedgerReader {
  private static final int PAGE_ROW_BYTES = 2 << 20;
  private static final int CATCH_UP_WAIT_MS = 50;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  // A connection carries one request at a time, so responses need no correlation.
  private static final long REQUEST_ID = 0;

  private final GroupCaller caller;

  /** Creates a client that fails over between all replicas. */
  public LedgerClient(OperatorSession session, Duration timeout) {
    this(session, session.getConfig().getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID), timeout);
  }

  /** Creates a client that asks only {@code nodeIds}, for up to {@code timeout} in each request. */
  public LedgerClient(OperatorSession session, List<Integer> nodeIds, Duration timeout) {
    caller =
        new GroupCaller(session, ClusterConfig.LEDGER_GROUP_ID, ServiceId.LEDGER, nodeIds, timeout);
  }

  /** Returns the last settled epoch, linearizably. */
  public CompletableFuture<SettledEpochResponse> readSettledEpoch() {
    return readSettledEpochOrAtLeast(Long.MAX_VALUE);
  }

  /**
   * Completes once {@code epoch} is settled, however long that takes while the ledger has a leader.
   *
   * @param onWait gets the last settled epoch, once, if {@code epoch} is not settled yet
   */
  public CompletableFuture<Void> waitUntilSettled(
      long epoch, Executor executor, LongConsumer onWait) {
    return readSettledEpochOrAtLeast(epoch)
        .thenComposeAsync(
            first -> {
              if (first.settledEpoch() >= epoch) {
                return CompletableFuture.completedFuture(null);
              }
              onWait.accept(first.settledEpoch());
              return AsyncLoop.repeatStep(executor, () -> pollIsUnsettled(epoch));
            },
            executor);
  }

  /** Returns the trading calendar and the last settled epoch, linearizably. */
  public CompletableFuture<CalendarResponse> readCalendar() {
    return requestCalendar(null);
  }

  /**
   * Has the leader propose {@code command} if it applies, and returns the calendar, which may not
   * show its effect yet.
   */
  public CompletableFuture<CalendarResponse> proposeCommand(DayCommand command) {
    return requestCalendar(command);
  }

  /**
   * Updates {@code copy} linearizably, and has the leader propose {@code change} if it applies. The
   * copy may not show its effect yet.
   */
  public CompletableFuture<Void> updateCredentials(
      CredentialsCopy copy, @Nullable CredentialChange change) {
    return requestCredentials(copy, change).thenAccept(_ -> {});
  }

  /**
   * Reads the trading schedule linearizably. The leader proposes {@code change}, but does not wait
   * for it.
   */
  public CompletableFuture<ScheduleResponse> updateSchedule(@Nullable ScheduleChange change) {
    return sendScheduleRequest(new ScheduleRequest(REQUEST_ID, change, 0));
  }

  /** Lets the shards take the steps and changes that have waited for the end of {@code closure}. */
  public CompletableFuture<ScheduleResponse> confirmReopening(ClientAccess closure) {
    return sendScheduleRequest(new ScheduleRequest(REQUEST_ID, null, closure.revision()));
  }

  private CompletableFuture<ScheduleResponse> sendScheduleRequest(ScheduleRequest request) {
    return sendRequest(
        request, ScheduleResponse.class, ScheduleResponse::confirmed, "not the leader");
  }

  /** Reads the state linearizably. The leader proposes {@code change}, but does not wait for it. */
  public CompletableFuture<ClientAccess> updateAccess(@Nullable ClientAccess change) {
    return sendRequest(
            new CredentialsRequest(REQUEST_ID, 0, 0, null, change),
            CredentialsResponse.class,
            CredentialsResponse::confirmed,
            "not the leader")
        .thenApply(CredentialsResponse::access);
  }

  /**
   * Reads the state linearizably. {@code copy} keeps a repeated read from resending credentials.
   */
  public CompletableFuture<ClientAccess> readAccess(CredentialsCopy copy) {
    return requestCredentials(copy, null).thenApply(CredentialsResponse::access);
  }

  @Override
  public CompletableFuture<BalancesPage> readBalances(long epoch, int firstFirm, int lastFirm) {
    return sendRequest(
        new BalancesRequest(REQUEST_ID, epoch, firstFirm, lastFirm),
        BalancesPage.class,
        page -> page.nextFirm() > firstFirm,
        "the replica has not caught up with epoch " + epoch);
  }

  @Override
  public CompletableFuture<NetsPage> readPage(
      NetsPosition from, long throughEpoch, FirmSet firms, boolean includeSummaries) {
    return sendRequest(
        new NetsRequest(
            REQUEST_ID,
            from,
            throughEpoch,
            firms,
            PAGE_ROW_BYTES,
            CATCH_UP_WAIT_MS,
            includeSummaries),
        NetsPage.class,
        page -> page.next().compareTo(from) > 0,
        "the replica has not caught up with " + from);
  }

  private CompletableFuture<CredentialsResponse> requestCredentials(
      CredentialsCopy copy, @Nullable CredentialChange change) {
    return sendRequest(
            copy.createRequest(REQUEST_ID, change),
            CredentialsResponse.class,
            CredentialsResponse::confirmed,
            "not the leader")
        .thenApply(
            response -> {
              copy.applyResponse(response);
              return response;
            });
  }

  private CompletableFuture<CalendarResponse> requestCalendar(@Nullable DayCommand command) {
    return sendRequest(
        new CalendarRequest(REQUEST_ID, command),
        CalendarResponse.class,
        response -> response.head().confirmed(),
        "not the leader");
  }

  private CompletableFuture<Boolean> pollIsUnsettled(long epoch) {
    return caller
        .waitFor(POLL_INTERVAL)
        .thenCompose(_ -> readSettledEpochOrAtLeast(epoch))
        .thenApply(response -> response.settledEpoch() < epoch);
  }

  private CompletableFuture<SettledEpochResponse> readSettledEpochOrAtLeast(long sufficientEpoch) {
    return sendRequest(
        new SettledEpochRequest(REQUEST_ID),
        SettledEpochResponse.class,
        response -> response.confirmed() || response.settledEpoch() >= sufficientEpoch,
        "not the leader");
  }

  private <T> CompletableFuture<T> sendRequest(
      LedgerMessage request,
      Class<T> responseType,
      Predicate<T> isUsable,
      String reasonIfUnusable) {
    return caller.sendRequest(
        frame -> {
          frame.writeByte(LedgerMessage.VERSION);
          request.writeTo(frame);
        },
        frame -> {
          LedgerMessage message = LedgerMessage.readFrom(frame);
          if (message instanceof EpochsArchived archived) {
            throw new ArchivedException(archived.archivedEpoch());
          }
          T response = UnusableResponseException.requireType(message, responseType);
          if (!isUsable.test(response)) {
            throw new UnusableResponseException(reasonIfUnusable);
          }
          return response;
        });
  }
}
