package com.rivanne.node.ledger;

import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.ScheduleState;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.schedule.VenueState.Stage;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import java.time.DateTimeException;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the trading schedule's steps and day closes during one term as the ledger's leader. All
 * that it needs is in the ledger, so the next leader continues from there. Owned by the ledger's
 * event loop. See journal/decisions/trading-day/trading-schedule.md.
 *
 * <p>After a restore or recovery the shards may have a later step than the ledger, which then
 * adopts it. It plans no step until the operator confirms the reopening and every shard has
 * reported its step, and closes no day until the venue is open.
 */
final class ScheduleRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduleRunner.class);

  private final LedgerContext context;
  private final Replica replica;
  private final Ledger ledger;
  private final BooleanSupplier isRecovering;
  private long pendingIndex = Replica.NOT_PROPOSED;
  private long confirmedRevision;
  // The state for which the latest check has found no due step, or null.
  private @Nullable ScheduleState currentState;
  private boolean hasDueDayClose;
  private ScheduleChange unresolvedChoice = ScheduleChange.NONE;

  /** {@code isRecovering} tells whether the closure of a forced recovery is yet to be applied. */
  ScheduleRunner(
      LedgerContext context, Replica replica, Ledger ledger, BooleanSupplier isRecovering) {
    this.context = context;
    this.replica = replica;
    this.ledger = ledger;
    this.isRecovering = isRecovering;
  }

  void onEntryApplied(long index) {
    if (index >= pendingIndex) {
      pendingIndex = Replica.NOT_PROPOSED;
    }
  }

  /** Returns what the cuts announce. */
  VenueState getVenueState() {
    ClientAccess access = ledger.getAccess();
    Stage closedStage = access.revision() == confirmedRevision ? Stage.CONFIRMED : Stage.CLOSED;
    return new VenueState(
        access.revision(),
        access.closed() ? closedStage : Stage.OPEN,
        ledger.getTradingSchedule().progress());
  }

  /** The operator repeats the call until {@link #isReadyToReopen}, also to the next leader. */
  void confirmReopening(long closureRevision) {
    if (ledger.getAccess().revision() == closureRevision) {
      confirmedRevision = closureRevision;
    }
  }

  boolean isReadyToReopen(long closureRevision) {
    ClientAccess access = ledger.getAccess();
    return !access.closed() || access.revision() != closureRevision || isEveryShardCurrent();
  }

  /** Returns whether every shard has applied the step that was due at the latest check. */
  boolean isInEffect() {
    return !hasDueDayClose && isEveryShardCurrent();
  }

  /** Call once in each epoch. */
  void proposeDueEntry() {
    currentState = null;
    if (pendingIndex != Replica.NOT_PROPOSED || isRecovering.getAsBoolean()) {
      return;
    }
    ScheduleState state = ledger.getTradingSchedule();
    VenueState venue = getVenueState();
    if (venue.stage() != Stage.OPEN
        && (adoptLaterStep(state)
            || venue.stage() == Stage.CLOSED
            || !matchAllShards(status -> status.venue().hasReachedStageOf(venue)))) {
      return;
    }
    if (state.choice().revision() == 0) {
      currentState = state;
      return;
    }
    ClusterClock clock = context.clock().get();
    long timeUs = clock.getStampTimeUs(context.loop());
    if (clock.isConfirmed(timeUs, context.loop())) {
      try {
        proposeDueEntry(state, TimeUnit.MICROSECONDS.toMillis(timeUs));
      } catch (DateTimeException exception) {
        if (!unresolvedChoice.equals(state.choice())) {
          LOGGER.error(
              "The schedule waits, because this node cannot resolve its time zone", exception);
        }
        unresolvedChoice = state.choice();
      }
    }
  }

  private void proposeDueEntry(ScheduleState state, long timeMs) {
    TradingCalendar calendar = ledger.getCalendarWithPendingClose();
    ScheduleProgress next = state.planStep(timeMs, calendar);
    if (next != null) {
      proposeStep(state, next);
      return;
    }
    var dayClose =
        new DayCommand(DayCommand.Type.CLOSE, state.findDayToClose(timeMs, calendar), timeMs);
    currentState = state;
    hasDueDayClose = dayClose.day() != 0 || calendar.isClosing();
    if (!ledger.getAccess().closed()
        && ledger.isApplicable(dayClose)
        && isEveryShardCurrent()
        && matchAllShards(status -> !status.endingAuctions())) {
      LOGGER.info("Proposing the scheduled close of day {}", dayClose.day());
      pendingIndex = replica.proposeEntry(new LedgerEntry.ChangeDay(dayClose).toPayload());
    }
  }

  /** Returns whether a shard has a later step than {@code state}, and proposes that one. */
  private boolean adoptLaterStep(ScheduleState state) {
    ScheduleProgress latest =
        streamShardStatuses()
            .flatMap(Optional::stream)
            .map(ShardStatus::venue)
            .filter(venue -> venue.getStepNumber() > state.getStepNumber())
            .max(Comparator.comparingLong(VenueState::getStepNumber))
            .map(VenueState::progress)
            .orElse(null);
    if (latest != null) {
      proposeStep(state, latest);
    }
    return latest != null;
  }

  private void proposeStep(ScheduleState state, ScheduleProgress next) {
    LOGGER.info("Proposing the schedule's step {} for day {}", next.step().action(), next.day());
    pendingIndex =
        replica.proposeEntry(
            new LedgerEntry.TakeScheduleStep(state.choice().revision(), state.getStepNumber(), next)
                .toPayload());
  }

  private boolean isEveryShardCurrent() {
    VenueState venue = getVenueState();
    return ledger.getTradingSchedule().equals(currentState)
        && matchAllShards(
            status ->
                status.venue().hasReachedStageOf(venue)
                    && status.venue().getStepNumber() >= venue.getStepNumber());
  }

  private boolean matchAllShards(Predicate<ShardStatus> condition) {
    return streamShardStatuses().allMatch(status -> status.filter(condition).isPresent());
  }

  /** The furthest replica speaks for its shard. Each reports only committed state. */
  private Stream<Optional<ShardStatus>> streamShardStatuses() {
    SettlementLinks links = context.links();
    return IntStream.range(0, links.getShardCount())
        .mapToObj(
            shard ->
                links.getAllLinks().stream()
                    .filter(SettlementLink::isReachable)
                    .map(link -> link.findStatus(shard))
                    .filter(Objects::nonNull)
                    .max(Comparator.comparingLong(ShardStatus::sealedEpoch)));
  }
}
