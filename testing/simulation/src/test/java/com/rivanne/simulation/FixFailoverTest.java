package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.fix.message.CustomTags;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.ReportKind;
import com.rivanne.simulation.history.Report;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quickfix.Message;
import quickfix.field.AvgPx;
import quickfix.field.BusinessRejectRefID;
import quickfix.field.ClOrdID;
import quickfix.field.CumQty;
import quickfix.field.ExecID;
import quickfix.field.ExecType;
import quickfix.field.LeavesQty;
import quickfix.field.MsgType;
import quickfix.field.OrdStatus;
import quickfix.field.OrderID;
import quickfix.field.PossResend;

/** A FIX session that trades through random faults, compared with the binary report stream. */
class FixFailoverTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(8);
  private static final int[] COMPARED_TAGS = {
    OrderID.FIELD, ExecType.FIELD, CumQty.FIELD, LeavesQty.FIELD, AvgPx.FIELD
  };

  private final List<String> sentIds = new ArrayList<>();
  private Scenario scenario;
  private SimulatedInitiator initiator;
  private boolean stopped;

  static LongStream listSeeds() {
    return LongStream.iterate(3, seed -> seed + 1).limit(Long.getLong("fix.seeds", 1));
  }

  @AfterEach
  void closeInitiator() throws IOException {
    initiator.close();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldLoseNoFillAndCreateNoOrderUnderNodeFaults(long seed) {
    startTrading(seed);
    repeatAction(3000, () -> initiator.dropConnection(scenario.choices.drawPercent(50)));
    new FaultInjector(scenario.run, scenario.cluster).runFaults(FAULT_DURATION);

    finishAndCheck();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldRepeatOnlyReportsThatRefusedLogonsCouldHideWhileGatewaysSurvive(long seed) {
    startTrading(seed);
    for (int count = 0; count < 8; count++) {
      scenario.runFor(Duration.ofMillis(scenario.choices.drawInt(1000, 2000)));
      initiator.setConnecting(false);
      initiator.dropConnection(true);
      scenario.runFor(Duration.ofMillis(500));
      initiator.setConnecting(true);
      scenario.waitUntil(initiator.session::isLoggedOn);
    }

    finishAndCheck();
    List<String> execIds = listEvents().map(event -> getField(event, ExecID.FIELD)).toList();
    assertThat(execIds.size() - Set.copyOf(execIds).size())
        .isLessThanOrEqualTo(initiator.getGapFilledCount());
  }

  private void startTrading(long seed) {
    scenario = new Scenario(seed);
    initiator = new SimulatedInitiator(scenario.run, scenario.cluster, "TRADER", "RIVANNE");
    initiator.logonFields.put(CustomTags.REPORT_START, "OLDEST");
    scenario.waitUntil(initiator.session::isLoggedOn);
    initiator.logonFields.remove(CustomTags.REPORT_START);
    repeatAction(100, this::sendRequest);
  }

  private void repeatAction(int maxPauseMs, Runnable action) {
    scenario.run.schedule(
        Duration.ofMillis(scenario.choices.drawInt(0, maxPauseMs)),
        () -> {
          if (!stopped) {
            action.run();
            repeatAction(maxPauseMs, action);
          }
        });
  }

  private void sendRequest() {
    Choices choices = scenario.choices;
    String id = "FIX-" + sentIds.size();
    String fields = "|1=1|11=%s|55=SIM0|54=%d".formatted(id, choices.drawInt(1, 2));
    String terms =
        "|40=2|44=%s|38=%d"
            .formatted(BigDecimal.valueOf(choices.drawInt(997, 1003), 2), choices.drawInt(1, 200));
    initiator.sendMessage(
        switch (sentIds.isEmpty() ? 0 : choices.drawInt(0, 4)) {
          case 0, 1 -> "35=D" + fields + terms;
          case 2, 3 -> "35=G" + fields + terms + "|41=" + choices.pickRecent(sentIds);
          default -> "35=F" + fields + "|41=" + choices.pickRecent(sentIds);
        });
    sentIds.add(id);
  }

  private void finishAndCheck() {
    stopped = true;
    List<Report> reference = scenario.finishRun().reports();
    scenario.runFor(Duration.ofSeconds(20));

    Map<String, String> eventsByExecId = new LinkedHashMap<>();
    for (Message event : listEvents().toList()) {
      String fields =
          Arrays.stream(COMPARED_TAGS)
              .mapToObj(tag -> getField(event, tag))
              .collect(Collectors.joining(" "));
      String first = eventsByExecId.putIfAbsent(getField(event, ExecID.FIELD), fields);
      if (first != null) {
        assertThat(fields).isEqualTo(first);
        assertThat(getField(event, PossResend.FIELD))
            .as("PossResend of repeated %s", event)
            .isEqualTo("Y");
      }
    }
    Map<String, String> expected = computeExpectedEvents(reference);
    expected.forEach(
        (execId, fields) ->
            assertThat(eventsByExecId.get(execId)).as("ExecID %s", execId).isEqualTo(fields));
    assertThat(eventsByExecId).hasSameSizeAs(expected);
    eventsByExecId.keySet().stream()
        .map(Long::parseLong)
        .collect(Collectors.groupingBy(OrderIds::getShard))
        .values()
        .forEach(execIds -> assertThat(execIds).isSorted());
    checkAnswers();
    checkStatuses();
  }

  /** Every request was either applied or refused, and never both. */
  private void checkAnswers() {
    Set<String> appliedIds =
        listEvents().map(event -> getField(event, ClOrdID.FIELD)).collect(Collectors.toSet());
    Set<String> answeredIds = new HashSet<>(appliedIds);
    for (Message answer : initiator.received) {
      answeredIds.add(
          getField(answer, ClOrdID.FIELD) + getField(answer, BusinessRejectRefID.FIELD));
      if (getField(answer, ExecType.FIELD).equals("8")
          || getField(answer, MsgType.FIELD).equals("9")) {
        assertThat(getField(answer, ClOrdID.FIELD)).as("%s", answer).isNotIn(appliedIds);
      }
    }
    assertThat(sentIds.stream().filter(id -> !answeredIds.contains(id))).as("unanswered").isEmpty();
    assertThat(appliedIds).containsAnyElementsOf(sentIds);
  }

  /** A rejection of a cancel or replace states the status of its order's preceding report. */
  private void checkStatuses() {
    Set<String> execIds = new HashSet<>();
    Map<String, String> statusesByOrderId = new HashMap<>(Map.of("NONE", "8"));
    for (Message message : initiator.received) {
      String orderId = getField(message, OrderID.FIELD);
      String status = getField(message, OrdStatus.FIELD);
      if (getField(message, ExecType.FIELD).matches("[045F]")) {
        if (execIds.add(getField(message, ExecID.FIELD))) {
          statusesByOrderId.put(orderId, status);
        }
      } else if (getField(message, MsgType.FIELD).equals("9")) {
        assertThat(status).as("%s", message).isEqualTo(statusesByOrderId.get(orderId));
      }
    }
  }

  private Stream<Message> listEvents() {
    return initiator.received.stream()
        .filter(message -> getField(message, ExecType.FIELD).matches("[045F]"));
  }

  private static Map<String, String> computeExpectedEvents(List<Report> reports) {
    Map<Long, Long> quantities = new HashMap<>();
    Map<Long, BigDecimal> values = new HashMap<>();
    Map<String, String> events = new LinkedHashMap<>();
    for (Report report : reports) {
      long lastQuantity = report.kind() == ReportKind.FILL ? report.quantity() : 0;
      BigDecimal lastValue =
          Prices.toDecimal(report.price()).multiply(new BigDecimal(lastQuantity));
      long quantity = quantities.merge(report.orderId(), lastQuantity, Long::sum);
      BigDecimal average =
          values
              .merge(report.orderId(), lastValue, BigDecimal::add)
              .divide(new BigDecimal(Math.max(quantity, 1)), 8, RoundingMode.HALF_EVEN);
      long execId = OrderIds.createOrderId(OrderIds.getShard(report.orderId()), report.sequence());
      events.put(
          Long.toString(execId),
          "%d %c %d %d %s"
              .formatted(
                  report.orderId(),
                  "054F".charAt(report.kind().getCode()),
                  quantity,
                  report.remainingQuantity(),
                  average.stripTrailingZeros().toPlainString()));
    }
    return events;
  }
}
