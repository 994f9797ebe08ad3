package com.rivanne.simulation;

import com.rivanne.cluster.control.BustTrade;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Report;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Busts reported fills through the faults of a run: recent and old ones, some twice at once, and
 * some that do not exist. It repeats each command until it has an answer.
 */
final class BustOperator {
  private static final long UNKNOWN_SEQUENCE = 1L << 40;
  private static final int MAX_PENDING_COUNT = 8;

  private final RunContext run;
  private final Choices choices;
  private final OperatorSession session;
  private final Duration timeout;
  private final List<Report> chosenFills = new ArrayList<>();
  private int pendingCount;
  private boolean stopped;
  private boolean idle;

  BustOperator(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    choices = run.createChoices();
    session = cluster.openOperatorSession();
    timeout = choices.drawDuration(400, 4000);
  }

  void start() {
    run.schedule(choices.drawDuration(1, 500), this::runStep);
  }

  /** Sends no further command. */
  void stop() {
    stopped = true;
  }

  boolean isIdle() {
    return idle;
  }

  private void runStep() {
    if (stopped && pendingCount == 0) {
      run.repeatCommand(
          () ->
              new LedgerClient(session, timeout)
                  .readCalendar()
                  .thenAccept(
                      response -> run.history().getBusts().setCalendar(response.calendar())),
          () -> idle = true);
      return;
    }
    if (!stopped && pendingCount < MAX_PENDING_COUNT) {
      bustRandomFill();
    }
    start();
  }

  private void bustRandomFill() {
    List<Report> fills =
        choices.drawPercent(20)
            ? chosenFills
            : choices.pickOne(run.history().getSubscriptions()).reports().stream()
                .filter(report -> report.kind() == ReportKind.FILL)
                .toList();
    if (fills.isEmpty()) {
      return;
    }
    Report fill = choices.pickRecent(fills);
    chosenFills.add(fill);
    long sequence = choices.drawPercent(5) ? UNKNOWN_SEQUENCE : fill.fillSequence();
    for (int count = choices.drawPercent(30) ? 2 : 1; count > 0; count--) {
      sendCommand(
          fill,
          new BustTrade(fill.instrumentId(), sequence, "simulated", choices.random().nextLong()));
    }
  }

  private void sendCommand(Report fill, BustTrade command) {
    pendingCount++;
    run.traceEvent("operator sends " + command);
    var shard = new ControlClient(session, OrderIds.getShard(fill.orderId()), timeout);
    run.repeatCommand(
        () ->
            shard
                .bustTrade(command)
                .thenAccept(
                    outcome -> {
                      run.history().getBusts().addOutcome(command, outcome);
                      run.coverage().countEvent("bust " + outcome.status());
                      if (outcome.bust() != null && fill.auctionFill()) {
                        run.coverage().countEvent("bust of an auction fill");
                      }
                    }),
        () -> pendingCount--);
  }
}
