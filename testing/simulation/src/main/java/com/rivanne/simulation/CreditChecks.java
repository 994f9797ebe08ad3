package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.Action;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.simulation.check.CreditChecker;
import com.rivanne.simulation.history.Request;
import com.rivanne.simulation.history.Submission;
import com.rivanne.simulation.history.Subscription;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * The final checks of the credit limits, on a healed cluster. {@code closeEpochs} has the last
 * epoch of each closed day, and {@code waiter} runs until a condition holds.
 */
record CreditChecks(
    RunContext run,
    SimulatedCluster cluster,
    CreditOperator operator,
    Trader trader,
    Subscription reference,
    List<Long> closeEpochs,
    BiConsumer<String, BooleanSupplier> waiter) {
  // An order at this price trades with no other.
  private static final long PROBE_PRICE = SimulatedCluster.TICK_SIZE;
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);

  void checkCredit() {
    int overshootCount =
        new CreditChecker(reference, closeEpochs)
            .checkLimits(run.history(), operator.listPeriods());
    run.coverage().addCount("orders over a credit limit", overshootCount);
    run.coverage()
        .addCount(
            "checked credit rejections",
            CreditChecker.checkRejections(
                reference, closeEpochs, run.history(), operator.listPeriods()));
    // An order can still end, so each comparison takes the reports so far.
    waiter.accept(
        "the shards have the exposures " + computeExposures(),
        () -> computeExposures().equals(operator.readFromShards(trader.getClient())));
    waiter.accept(
        "the ledger has the exposures " + computeExposures(),
        () -> computeExposures().equals(operator.readFromLedger()));
    Map<Integer, FirmExposure> counted = computeExposures();
    // The second of these counts gives the shards the totals of the first.
    for (int count = 0; count < 2 && !counted.isEmpty(); count++) {
      waiter.accept("the ledger counts again", () -> operator.readFromLedger() != null);
    }
    counted.forEach(this::checkRemainingCredit);
  }

  private Map<Integer, FirmExposure> computeExposures() {
    return new CreditChecker(reference, closeEpochs)
        .computeExposures(operator.listPeriods(), cluster.getConfig().firmCount());
  }

  /** Requires that {@code firm} can use all of its remaining credit in one order, and no more. */
  private void checkRemainingCredit(int firm, FirmExposure used) {
    long quantity = Math.max(0, CreditChecker.computeRemainingCredit(used) / PROBE_PRICE);
    Submission excess = submitProbe(firm, quantity + 1);
    checkRule(
        excess.reason() == Reason.CREDIT_LIMIT || hasEndedOrder(firm, used),
        "a healed venue rejects an order beyond the credit limit",
        excess,
        used);
    if (quantity > 0) {
      Submission fitting = submitProbe(firm, quantity);
      checkRule(
          fitting.reason() == Reason.NONE,
          "a healed venue accepts an order within the credit limit",
          fitting,
          used);
      run.coverage().countEvent("order of the remaining credit");
    }
  }

  private boolean hasEndedOrder(int firm, FirmExposure used) {
    run.simulator().runFor(REPORT_DELAY);
    return !used.equals(computeExposures().get(firm));
  }

  private Submission submitProbe(int firm, long quantity) {
    int instrumentId = firm % cluster.getConfig().getShardCount();
    var probe =
        new Request(
            new Request.Key(firm, instrumentId, "credit-" + quantity),
            Action.NEW,
            "",
            Side.BUY,
            TimeInForce.IOC,
            false,
            SelfTradePrevention.NONE,
            PROBE_PRICE,
            quantity);
    trader.submitRequest(probe);
    waiter.accept("a shard decides " + probe, trader::isIdle);
    return run.history().getSubmissions(probe.key()).getFirst();
  }
}
