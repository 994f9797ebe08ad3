package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.read.LedgerClient;
import com.rivanne.simulation.history.History;
import com.rivanne.testkit.Simulator;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import quickfix.Message;

/** A simulated cluster with the FIX sessions of a buyer (firm 1) and a seller (firm 2). */
abstract class FixScenario {
  final RunContext run;
  final SimulatedCluster cluster;
  final List<SimulatedInitiator> initiators = new ArrayList<>();
  SimulatedInitiator buyer;
  SimulatedInitiator seller;

  FixScenario() {
    this(1);
  }

  FixScenario(long seed) {
    run = createRun(seed);
    cluster = new SimulatedCluster(run);
  }

  static RunContext createRun(long seed) {
    return new RunContext(new Simulator(seed), new History(), new Coverage(), _ -> {});
  }

  @BeforeEach
  void startCluster() {
    cluster.getNodes().forEach(SimulatedNode::restartProcess);
    waitUntil(() -> cluster.getNodes().stream().allMatch(SimulatedNode::isUp));
    buyer = logOn("BUYER", "RIVANNE", Map.of(7001, "1"));
    seller = logOn("SELLER", "RIVANNE", Map.of(7001, "2"));
  }

  @AfterEach
  void closeInitiators() throws IOException {
    for (SimulatedInitiator initiator : initiators) {
      initiator.close();
    }
  }

  SimulatedInitiator createInitiator(String sender, String target, Map<Integer, String> fields) {
    initiators.add(new SimulatedInitiator(run, cluster, sender, target));
    initiators.getLast().logonFields.putAll(fields);
    return initiators.getLast();
  }

  RivanneClient connectJavaClient() {
    var loop = cluster.startClientHost().getEventLoop(0);
    var client =
        RivanneClient.connect(
            loop, cluster.getClientPorts(), SimulatedCluster.TOKEN, ClientOptions.DEFAULT);
    waitUntil(client::isDone);
    return client.join();
  }

  SimulatedInitiator logOn(String sender, String target, Map<Integer, String> fields) {
    SimulatedInitiator initiator = createInitiator(sender, target, fields);
    waitUntil(initiator.session::isLoggedOn);
    return initiator;
  }

  void disconnectBuyer() {
    buyer.setConnecting(false);
    buyer.dropConnection(true);
    runFor(3);
  }

  void closeFirstDay(boolean archives) {
    proposeDayCommand(DayCommand.Type.CLOSE);
    runFor(10);
    if (archives) {
      proposeDayCommand(DayCommand.Type.ARCHIVE);
      runFor(2);
    }
  }

  void proposeDayCommand(DayCommand.Type type) {
    proposeDayCommand(type, 1);
  }

  void proposeDayCommand(DayCommand.Type type, int day) {
    var session =
        new OperatorSession(cluster.getConfig(), cluster.startClientHost().getEventLoop(0));
    var ledger = new LedgerClient(session, Duration.ofSeconds(10));
    waitUntil(ledger.proposeCommand(new DayCommand(type, day, 0))::isDone);
  }

  void submitSell(String clientOrderId, String price, int quantity) {
    seller.sendMessage(
        "35=D|11=%s|55=SIM0|54=2|40=2|44=%s|38=%d".formatted(clientOrderId, price, quantity));
    runFor(1);
  }

  void assertAnswers(SimulatedInitiator initiator, String request, String... expected) {
    expectMessages(initiator, () -> initiator.sendMessage(request), expected);
  }

  /** Checks that {@code action} causes exactly the messages with the {@code expected} fields. */
  void expectMessages(SimulatedInitiator initiator, Runnable action, String... expected) {
    int start = initiator.received.size();
    action.run();
    runFor(3);
    List<Message> messages = initiator.received.subList(start, initiator.received.size());
    assertThat(messages).as("Logouts: %s", initiator.logoutTexts).hasSameSizeAs(expected);
    assertMessages(messages, expected);
  }

  /** Checks that {@code messages} are exactly those with the {@code expected} fields. */
  static void assertMessages(List<Message> messages, String... expected) {
    assertThat(messages).hasSameSizeAs(expected);
    for (int index = 0; index < expected.length; index++) {
      assertThat(selectFields(messages.get(index), expected[index]))
          .as("%s", messages.get(index))
          .isEqualTo(expected[index]);
    }
  }

  static String selectFields(Message message, String pattern) {
    return Stream.of(pattern.split("\\|", -1))
        .map(field -> Integer.parseInt(field.substring(0, field.indexOf('='))))
        .map(tag -> tag + "=" + getField(message, tag))
        .collect(Collectors.joining("|"));
  }

  void runFor(int seconds) {
    run.simulator().runFor(Duration.ofSeconds(seconds));
  }

  void waitUntil(BooleanSupplier condition) {
    run.simulator().runUntil(condition, Duration.ofSeconds(30));
  }
}
