package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.fix.venue.SharedLimits;
import com.rivanne.gateway.limits.GatewayLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An engine that restarts its ClOrdIDs daily sends, repeats and reconnects around closes and an
 * archiving, while its clock and those of the nodes step.
 */
class FixRandomizedCloseTest {
  private static final int REUSABLE_ID_COUNT = 200;
  // The simulated gateway may refuse further requests as busy.
  private static final int WINDOW_SIZE = 20;
  private static final int BURST_SIZE = 1100;
  private static final long OVERLOAD_NS = Duration.ofSeconds(2).toNanos();

  private static final long TRANSACT_TIME_RESOLUTION_NS = Duration.ofSeconds(1).toNanos();

  private static final String RESTING_ORDER = "35=D|55=SIM0|54=1|40=2|44=10";

  private static final List<String> CHANGES =
      List.of(
          "35=q|11=m|530=7",
          "35=F|11=c|41=later|55=SIM0|54=1",
          "35=G|11=r|41=later|55=SIM0|54=1|40=2|44=9|38=1");

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("fix.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("fix.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldExecuteNewOrdersOnceAndAnswerAllOthers(long seed) throws IOException {
    var scenario = new CloseScenario(seed);
    try {
      scenario.startCluster();
      scenario.startEngine();
      scenario.runAcrossClose();
      scenario.checkOrders();
      scenario.repeatAcrossLaterDays();
      scenario.checkOrders();
    } finally {
      scenario.closeInitiators();
    }
  }

  private enum Expectation {
    EXECUTION,
    EXECUTION_OR_ANSWER,
    /** The engine has discarded it by a reset, possibly before the gateway counted it. */
    NONE
  }

  /** Its quantity identifies it among the orders with its ClOrdID. */
  private static final class SentOrder {
    private final String id;
    private final int quantity;
    private final long creationTimeNs;
    // The same in every repeat.
    private String fields = "";
    private final int firstAnswerIndex;
    private Expectation expectation = Expectation.EXECUTION_OR_ANSWER;

    SentOrder(String id, int quantity, long creationTimeNs, int firstAnswerIndex) {
      this.id = id;
      this.quantity = quantity;
      this.creationTimeNs = creationTimeNs;
      this.firstAnswerIndex = firstAnswerIndex;
    }

    String formatFields(SimulatedInitiator engine) {
      if (fields.isEmpty()) {
        fields =
            engine.addTransactTime(
                "35=D|55=SIM0|54=1|40=2|44=10|59=3|11=%s|38=%d".formatted(id, quantity));
      }
      return fields;
    }
  }

  private static final class CloseScenario extends FixScenario {
    private final Choices choices = run.createChoices();
    private final RandomGenerator random = choices.random();
    private final boolean hasFraction = random.nextInt(3) > 0;
    private final Duration outputDelay = choices.drawDuration(0.1, 300);
    private final int resetPercent = 50 * random.nextInt(3);
    private final List<SentOrder> orders = new ArrayList<>();
    // Each would end the resting order of a later day if it were executed again.
    private final List<String> firstDayChanges = new ArrayList<>();
    private SimulatedInitiator engine;
    private int reusedIdCount;
    // Until then, the connection's messages may wait behind a gap.
    private long resendEndNs;
    private long overloadEndNs;
    // The highest value of the engine's clock in a request that day 1 may have logged.
    private long maxFirstDayClockNs = Long.MIN_VALUE;
    private long openTimeNs = Long.MAX_VALUE;
    private boolean storesBurst;

    CloseScenario(long seed) {
      super(seed);
    }

    void startEngine() {
      engine = createInitiator("ENGINE", "RIVANNE", Map.of(7001, "1"));
      engine.clockError = Duration.ofMillis(random.nextInt(-30_000, 30_000));
      engine.sendingTimeHasFraction = hasFraction;
      engine.transactTimeHasFraction = hasFraction || random.nextBoolean();
      engine.sendsBeforeLogonAnswer = random.nextInt(3) == 0;
      // A burst must fit behind a gap.
      engine.limits = new SharedLimits(1 << 30);
      engine.setOutputDelay(outputDelay);
      waitUntil(engine.session::isLoggedOn);
      while (orders.size() < REUSABLE_ID_COUNT) {
        sendNewOrders(WINDOW_SIZE);
        waitUntil(() -> engine.received.size() == 2 * orders.size());
      }
      for (String fields : CHANGES) {
        firstDayChanges.add(engine.addTransactTime(fields));
      }
      maxFirstDayClockNs = run.getTimeNs() + engine.clockError.toNanos();
      firstDayChanges.forEach(engine::sendMessage);
      waitUntil(() -> engine.received.size() == 2 * REUSABLE_ID_COUNT + CHANGES.size());
      // Its expiry waits for the announcement of the day.
      engine.sendMessage(RESTING_ORDER + "|11=resting|38=9999");
      waitUntil(() -> engine.received.size() == 2 * REUSABLE_ID_COUNT + CHANGES.size() + 1);
    }

    /** Repeats any request, also behind a delayed Logon, after a further close and an archiving. */
    void repeatAcrossLaterDays() {

      for (DayCommand.Type type : List.of(DayCommand.Type.CLOSE, DayCommand.Type.ARCHIVE)) {
        stepClock();
        proposeDayCommand(type, type == DayCommand.Type.CLOSE ? 2 : 1);
        if (type == DayCommand.Type.CLOSE) {
          runFor(5);
          buyer.sendMessage(RESTING_ORDER + "|11=later|7005=3|38=10000");
        }
        var other = createInitiator("OTHER" + type, "RIVANNE", Map.of(7001, "1"));
        other.sendsBeforeLogonAnswer = true;
        other.setOutputDelay(choices.drawDuration(1, 6000));
        waitUntil(other.session::isLogonSent);
        for (int count = 0; count < 40; count++) {
          String fields =
              random.nextInt(4) == 0
                  ? choices.pickOne(firstDayChanges)
                  : choices.pickOne(orders).fields;
          (random.nextBoolean() ? other : engine).sendMessage(fields);
          run.simulator().runFor(choices.drawDuration(1, 300));
        }
        runFor(8);
      }
      assertAnswers(buyer, "35=H|11=later|55=SIM0|54=1", "150=I|39=0|38=10000");
    }

    void runAcrossClose() {
      proposeDayCommand(DayCommand.Type.CLOSE);
      long endNs = run.getTimeNs() + Duration.ofSeconds(10).toNanos();
      while (run.getTimeNs() < endNs) {
        switch (random.nextInt(9)) {
          case 0, 1 -> sendNewOrders(1);
          case 2, 3 -> sendOrder(orders.get(orders.size() - 1 - random.nextInt(4)));
          case 4 -> reconnectEngine();
          case 5 -> stepClock();
          default -> run.simulator().runFor(choices.drawDuration(1, 500));
        }
      }
      runFor(6);
    }

    void checkOrders() {
      List<String> quantities =
          buyer.received.stream()
              .filter(report -> getField(report, 150).equals("0"))
              .map(report -> getField(report, 38))
              .toList();
      Set<String> acceptedQuantities = Set.copyOf(quantities);
      assertThat(quantities.size() - acceptedQuantities.size()).as("executed repeats").isZero();
      assertThat(reusedIdCount).isPositive();
      for (SentOrder order : orders) {
        if (order.expectation != Expectation.NONE
            && !acceptedQuantities.contains(Integer.toString(order.quantity))) {
          List<String> answers = listAnswers(order);
          assertThat(answers).as("answers to %s", order.fields).isNotEmpty();
          if (answers.getFirst().equals("busy: gateway_queue_full") && followsLongResend(order)) {
            continue;
          }
          assertThat(order.expectation)
              .as("%s, which got %s", order.fields, answers)
              .isNotEqualTo(Expectation.EXECUTION);
        }
      }
    }

    /** Returns whether the engine's resends and one window can fill the session's queue. */
    private boolean followsLongResend(SentOrder order) {
      long intervalNs = outputDelay.plusMillis(100).toNanos();
      return engine.resendTimesNs.stream()
              .filter(timeNs -> Math.abs(timeNs - order.creationTimeNs) <= intervalNs)
              .count()
          > GatewayLimits.SMALL.maxSessionRequests() - WINDOW_SIZE;
    }

    private List<String> listAnswers(SentOrder order) {
      return engine.received.stream()
          .skip(order.firstAnswerIndex)
          .filter(
              message ->
                  getField(message, 379).equals(order.id)
                      || selectFields(message, "150=|11=").equals("150=8|11=" + order.id))
          .map(message -> getField(message, 58))
          .toList();
    }

    private void reconnectEngine() {
      boolean losesMessages = random.nextInt(3) == 0;
      if (losesMessages || run.getTimeNs() < resendEndNs) {
        long lossStartNs = run.getTimeNs() - Duration.ofMillis(1500).toNanos();
        allowAnswers(orders.stream().filter(order -> order.creationTimeNs >= lossStartNs));
      }
      engine.setConnecting(false);
      if (losesMessages) {
        engine.dropConnection(true);
      } else {
        engine.endConnection(random.nextBoolean());
      }
      waitUntil(() -> !engine.session.hasResponder());
      run.simulator().runFor(choices.drawDuration(1, 1000));
      sendNewOrders(random.nextInt(2));
      logOnEngine(choices.drawPercent(resetPercent));
    }

    private static void allowAnswers(Stream<SentOrder> selectedOrders) {
      selectedOrders
          .filter(order -> order.expectation == Expectation.EXECUTION)
          .forEach(order -> order.expectation = Expectation.EXECUTION_OR_ANSWER);
    }

    private void logOnEngine(boolean resets) {
      if (resets) {
        engine.resetSequences();
        storesBurst = false;
        orders.stream()
            .filter(order -> order.expectation == Expectation.EXECUTION_OR_ANSWER)
            .forEach(order -> order.expectation = Expectation.NONE);
      }
      engine.setConnecting(true);
      waitUntil(
          engine.sendsBeforeLogonAnswer ? engine.session::isLogonSent : engine.session::isLoggedOn);

      if (storesBurst) {
        overloadEndNs = run.getTimeNs() + OVERLOAD_NS;
      }
      orders.reversed().stream()
          .filter(order -> !isAfterOpen(order.creationTimeNs))
          .limit(random.nextInt(4))
          .forEach(this::sendOrder);
      boolean bursts = orders.size() < REUSABLE_ID_COUNT + BURST_SIZE && random.nextInt(4) == 0;
      sendNewOrders(bursts ? BURST_SIZE : 1);
      waitUntil(engine.session::isLoggedOn);
      resendEndNs = resets ? 0 : run.getTimeNs() + Duration.ofMillis(100).toNanos();
    }

    private void sendNewOrders(int count) {
      for (int index = 0; index < count; index++) {
        long ageNs = engine.session.isLoggedOn() ? choices.drawDuration(0.1, 50).toNanos() : 0;
        long creationTimeNs = run.getTimeNs() - ageNs;
        boolean reusesId =
            index < WINDOW_SIZE && reusedIdCount < REUSABLE_ID_COUNT && isAfterOpen(creationTimeNs);
        String id = Integer.toString(reusesId ? reusedIdCount++ : orders.size());
        var order = new SentOrder(id, orders.size() + 1, creationTimeNs, engine.received.size());
        long clockNs = creationTimeNs + engine.clockError.toNanos();
        if (!isAfterOpen(creationTimeNs)) {
          maxFirstDayClockNs = Math.max(maxFirstDayClockNs, clockNs);
        }
        if (index >= WINDOW_SIZE) {
          storesBurst = true;
          overloadEndNs = run.getTimeNs() + OVERLOAD_NS;
        }
        if (engine.session.isLogonSent()
            && run.getTimeNs() >= overloadEndNs
            && (!reusesId || clockNs - TRANSACT_TIME_RESOLUTION_NS > maxFirstDayClockNs)) {
          order.expectation = Expectation.EXECUTION;
        }
        orders.add(order);
        sendOrder(order);
      }
    }

    private void sendOrder(SentOrder order) {
      engine.requestAge = Duration.ofNanos(run.getTimeNs() - order.creationTimeNs);
      engine.sendMessage(order.formatFields(engine));
    }

    /** Returns whether every gateway had announced day 2 by {@code timeNs}. */
    private boolean isAfterOpen(long timeNs) {
      if (openTimeNs == Long.MAX_VALUE
          && cluster.getNodes(Role.GATEWAY).stream()
              .allMatch(node -> node.getGateway().getLatestTradingDay() > 1)) {
        // The sessions learn of the day a little later.
        openTimeNs = run.getTimeNs() + Duration.ofMillis(20).toNanos();
      }
      return timeNs > openTimeNs;
    }

    private void stepClock() {
      Duration error = Duration.ofMillis(random.nextInt(-30_000, 30_000));
      if (random.nextBoolean()) {
        engine.clockError = engine.clockError.plus(error.dividedBy(10)).dividedBy(2);
      } else if (random.nextBoolean()) {
        choices.pickOne(cluster.getNodes()).getHost().setWallClockError(error.multipliedBy(10));
      } else {
        cluster
            .getNodes()
            .forEach(node -> node.getHost().setWallClockError(error.multipliedBy(10)));
      }
    }
  }
}
