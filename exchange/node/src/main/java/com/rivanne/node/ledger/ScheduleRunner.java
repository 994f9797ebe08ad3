package com.rivanne.node.ledger;

import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.ScheduleState;
import com.rivanne.node.clock.ClusterClock;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import java.time.DateTimeException;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Proposes the trading schedule's steps and day closes during one term as the ledger's leader. All
 * that it needs is in the ledger, so the next leader continues from there. Owned by the ledger's
 * event loop. See journal/decisions/trading-day/trading-schedule.md.
 */
final class ScheduleRunner {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScheduleRunner.class);

  private final LedgerContext context;
  private final Replica replica;
  private final Ledger ledger;
  private long pendingIndex = Replica.NOT_PROPOSED;
  private boolean hasNoDueStep;
  private ScheduleState checkedState = ScheduleState.INITIAL;

  ScheduleRunner(LedgerContext context, Replica replica, Ledger ledger) {
    this.context = context;
    this.replica = replica;
    this.ledger = ledger;
  }

  void onEntryApplied(long index) {
    if (index >= pendingIndex) {
      pendingIndex = Replica.NOT_PROPOSED;
    }
  }

  /** Returns whether every shard has applied the step that was due at the latest check. */
  boolean isInEffect() {
    return hasNoDueStep
        && checkedState.equals(ledger.getTradingSchedule())
        && haveAllShardsApplied(_ -> true);
  }

  /** Call once in each epoch. */
  void proposeDueEntry() {
    ScheduleState state = ledger.getTradingSchedule();
    // After a restore, firms cannot cancel their orders until the operator reopens the venue.
    if (state.choice().revision() == 0
        || pendingIndex != Replica.NOT_PROPOSED
        || ledger.getAccess().closed()) {
      return;
    }
    ClusterClock clock = context.clock().get();
    long timeUs = clock.getStampTimeUs(context.loop());
    if (clock.isConfirmed(timeUs, context.loop())) {
      try {
        proposeDueEntry(state, TimeUnit.MICROSECONDS.toMillis(timeUs));
      } catch (DateTimeException exception) {
        if (!checkedState.equals(state)) {
          LOGGER.error(
              "The schedule waits, because this node cannot resolve its time zone", exception);
        }
        checkedState = state;
        hasNoDueStep = false;
      }
    }
  }

  private void proposeDueEntry(ScheduleState state, long timeMs) {
    TradingCalendar calendar = ledger.getCalendarWithPendingClose();
    ScheduleProgress next = state.planStep(timeMs, calendar);
    var dayClose =
        new DayCommand(DayCommand.Type.CLOSE, state.findDayToClose(timeMs, calendar), timeMs);
    checkedState = state;
    hasNoDueStep = next == null && dayClose.day() == 0 && !calendar.isClosing();
    if (next != null) {
      LOGGER.info("Proposing the schedule's step {}", next.step().action());
      pendingIndex =
          replica.proposeEntry(
              new LedgerEntry.TakeScheduleStep(
                      state.choice().revision(), state.getStepNumber(), next)
                  .toPayload());
    } else if (ledger.isApplicable(dayClose)
        && haveAllShardsApplied(status -> !status.endingAuctions())) {
      LOGGER.info("Proposing the scheduled close of day {}", dayClose.day());
      pendingIndex = replica.proposeEntry(new LedgerEntry.ChangeDay(dayClose).toPayload());
    }
  }

  /** One replica speaks for its shard, because it reports only committed state. */
  private boolean haveAllShardsApplied(Predicate<ShardStatus> condition) {
    long stepNumber = ledger.getTradingSchedule().getStepNumber();
    SettlementLinks links = context.links();
    return IntStream.range(0, links.getShardCount())
        .allMatch(
            shard ->
                links.getAllLinks().stream()
                    .map(link -> link.findStatus(shard))
                    .anyMatch(
                        status ->
                            status != null
                                && status.scheduleStep() >= stepNumber
                                && condition.test(status)));
  }
}
