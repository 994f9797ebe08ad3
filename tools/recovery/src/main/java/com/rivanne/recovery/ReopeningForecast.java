package com.rivanne.recovery;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.ScheduleState;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.change.ChangeClient;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.operator.schedule.ScheduledPhase;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells the operator what has waited for the reopening, and follows it without a command. */
public final class ReopeningForecast {
  private final List<String> events = new ArrayList<>();
  private TradingCalendar calendar;

  private ReopeningForecast(TradingCalendar calendar) {
    this.calendar = calendar;
  }

  /** Returns one line for each event that a reopening at {@code time} would cause. */
  public static CompletableFuture<List<String>> listEvents(
      OperatorSession session, Duration timeout, Instant time) {
    var ledger = new LedgerClient(session, timeout);
    var schedule = ledger.updateSchedule(null);
    var days = ledger.readCalendar();
    var changes = new ChangeClient(session, timeout).listChanges();
    var states = new VenueControls(session, timeout).readStates();
    return CompletableFuture.allOf(schedule, days, changes, states)
        .thenApply(
            _ -> {
              var forecast = new ReopeningForecast(days.join().calendar());
              forecast.addAuctions(
                  states.join().requireAll("repeat the command").stream()
                      .flatMap(outcome -> outcome.auctions().instruments().stream())
                      .toList());
              ScheduleState state = schedule.join().state();
              forecast.addSteps(state, time.toEpochMilli());
              forecast.addChanges(changes.join(), session.getConfig().instruments());
              ScheduledPhase.listUpcoming(schedule.join()).stream()
                  .limit(1)
                  .map(
                      next ->
                          "The next scheduled phase is "
                              + next.phase()
                              + ", at "
                              + next.localTime()
                              + ".")
                  .forEach(forecast.events::add);
              return forecast.events;
            });
  }

  private void addAuctions(List<InstrumentStatus> statuses) {
    long runningCount = statuses.stream().filter(status -> status.auction() != null).count();
    if (runningCount > 0) {
      events.add(
          "Auctions continue (%d; see 'rivanne auction list'). One whose end has passed uncrosses after 5 s."
              .formatted(runningCount));
    }
  }

  private void addSteps(ScheduleState initialState, long timeMs) {
    if (calendar.isClosing()) {
      addDayClose();
    }
    ScheduleState state = addStep(initialState, timeMs);
    if (state.findDayToClose(timeMs, calendar) == calendar.getOpenDay()) {
      addDayClose();
    }
    addStep(state, timeMs);
  }

  private ScheduleState addStep(ScheduleState state, long timeMs) {
    ScheduleProgress next = state.planStep(timeMs, calendar);
    if (next == null) {
      return state;
    }
    if (!next.isSameStep(state.progress())) {
      events.add("Instruments enter the phase " + next.step().action().getPhaseLabel() + ".");
    }
    return new ScheduleState(state.choice(), next);
  }

  private void addDayClose() {
    events.add(
        "Day %d closes: its orders expire, and its trades can no longer be busted."
            .formatted(calendar.getOpenDay()));
    calendar = calendar.assumeDayClose();
  }

  private void addChanges(List<ChangeRecord> records, List<InstrumentConfig> instruments) {
    for (ChangeRecord record : records) {
      if (record.isPending() && record.change().day() <= calendar.getOpenDay()) {
        events.add(
            "The change '%s' of %s applies: %s."
                .formatted(
                    record.change().id(),
                    instruments.get(record.instrumentId()).symbol(),
                    record.change().terms()));
      }
    }
  }
}
