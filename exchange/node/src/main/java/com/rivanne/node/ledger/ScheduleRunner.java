package com.rivanne.node.ledger;

import com.rivanne.cluster.GroupNames;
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
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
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
  // Longer than an election, a day close and the wait of an uncross after an outage.
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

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
  // What has kept the schedule waiting at the latest check, and since when.
  private @Nullable String delay;
  private long delayStartNs;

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
        ledger.getTradingSchedule().progress(),
        getTradingEndMs());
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

  /** Returns which step is late and why, or null. */
  @Nullable String describeLateStep() {
    return context.loop().getTimeNs() - delayStartNs >= MAX_DELAY_NS ? delay : null;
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
            || !listShards(status -> !status.venue().hasReachedStageOf(venue)).isEmpty())) {
      delay = null;
    } else if (state.choice().revision() == 0) {
      currentState = state;
    } else {
      try {
        followClock(state);
      } catch (DateTimeException exception) {
        if (!unresolvedChoice.equals(state.choice())) {
          LOGGER.error(
              "The schedule waits, because this node cannot resolve its time zone", exception);
        }
        unresolvedChoice = state.choice();
        recordDelay("the schedule waits, because the ledger's leader cannot resolve its time zone");
      }
    }
  }

  private long getTradingEndMs() {
    try {
      return ledger.getTradingSchedule().getTradingEndMs();
    } catch (DateTimeException _) {
      // proposeDueEntry reports it.
      return VenueState.NO_END;
    }
  }

  private void followClock(ScheduleState state) {
    ClusterClock clock = context.clock();
    long timeUs = clock.getStampTimeUs(context.loop());
    long timeMs = TimeUnit.MICROSECONDS.toMillis(timeUs);
    TradingCalendar calendar = ledger.getCalendarWithPendingClose();
    ScheduleProgress next = state.planStep(timeMs, calendar);
    var dayClose =
        new DayCommand(DayCommand.Type.CLOSE, state.findDayToClose(timeMs, calendar), timeMs);
    if (!clock.isConfirmedByGroups(timeUs, context.loop())) {
      recordDelay(
          next == null && dayClose.day() == 0
              ? null
              : (next == null ? describeDayClose(dayClose.day()) : describeStep(next))
                  + " is late, because too few nodes confirm the time; start them, or correct their clocks");
    } else if (next != null) {
      proposeStep(state, next);
    } else if (state.progress() != null && timeMs < state.progress().timeMs()) {
      recordDelay(
          "the schedule waits until %s, the time of its last step; correct the clocks, and set it again"
              .formatted(Instant.ofEpochMilli(state.progress().timeMs())));
    } else {
      currentState = state;
      hasDueDayClose = dayClose.day() != 0 || calendar.isClosing();
      if (state.progress() != null) {
        completeStep(state.progress(), dayClose);
      }
    }
  }

  /** Proposes {@code dayClose} if it is due, once the shards have completed {@code progress}. */
  private void completeStep(ScheduleProgress progress, DayCommand dayClose) {
    List<Integer> lateShards = listLateShards();
    if (!lateShards.isEmpty()) {
      recordDelay(describeStep(progress) + " is late on " + GroupNames.formatShards(lateShards));
    } else if (ledger.getAccess().closed() || !ledger.isApplicable(dayClose)) {
      delay = null;
    } else if (listShards(ShardStatus::endingAuctions).isEmpty()) {
      LOGGER.info("Proposing the scheduled close of day {}", dayClose.day());
      pendingIndex = replica.proposeEntry(new LedgerEntry.ChangeDay(dayClose).toPayload());
    } else {
      List<Integer> overdueShards = listShards(ShardStatus::overdueAuctions);
      recordDelay(
          overdueShards.isEmpty()
              ? null
              : "%s is late, because auctions run on %s; see 'rivanne auction list', and end any that an operator has started"
                  .formatted(
                      describeDayClose(dayClose.day()), GroupNames.formatShards(overdueShards)));
    }
  }

  /** A delay becomes a problem once it has lasted, whichever causes it has had. */
  private void recordDelay(@Nullable String description) {
    if (delay == null) {
      delayStartNs = context.loop().getTimeNs();
    }
    delay = description;
  }

  private static String describeStep(ScheduleProgress progress) {
    return "the scheduled step to " + progress.step().action().getPhaseLabel();
  }

  private static String describeDayClose(int day) {
    return "the scheduled close of day " + day;
  }

  /** Returns whether a shard has a later step than {@code state}, and proposes that one. */
  private boolean adoptLaterStep(ScheduleState state) {
    ScheduleProgress latest =
        IntStream.range(0, context.links().getShardCount())
            .mapToObj(this::findStatus)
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
    return ledger.getTradingSchedule().equals(currentState) && listLateShards().isEmpty();
  }

  private List<Integer> listLateShards() {
    VenueState venue = getVenueState();
    return listShards(
        status ->
            !status.venue().hasReachedStageOf(venue)
                || status.venue().getStepNumber() < venue.getStepNumber()
                || status.venue().tradingEndMs() != venue.tradingEndMs());
  }

  /** Returns the shards whose status matches {@code condition}, or is unknown. */
  private List<Integer> listShards(Predicate<ShardStatus> condition) {
    return IntStream.range(0, context.links().getShardCount())
        .filter(shard -> findStatus(shard).stream().allMatch(condition))
        .boxed()
        .toList();
  }

  /** The furthest replica speaks for its shard. Each reports only committed state. */
  private Optional<ShardStatus> findStatus(int shard) {
    return context.links().listReportingLinks(shard).stream()
        .filter(SettlementLink::isReachable)
        .map(link -> link.findStatus(shard))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(ShardStatus::sealedEpoch));
  }
}
