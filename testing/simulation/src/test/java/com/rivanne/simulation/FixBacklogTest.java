package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quickfix.Message;

/** Answers and requests of a session that has many reports to send. */
class FixBacklogTest extends FixScenario {
  private static final long SEED_WITH_DEFAULT_ORDER_LIMITS = 2;
  private static final String BUY = "|55=SIM0|54=1";
  private static final String TERMS = BUY + "|40=2|44=10|38=10";

  FixBacklogTest() {
    super(SEED_WITH_DEFAULT_ORDER_LIMITS);
  }

  @Test
  void shouldNotListOrderAsLiveAfterItsCancellation() {
    enterRestingSells(4000);
    buyer.received.clear();
    buyer.sendMessage("35=AF|584=s|585=7");
    waitUntil(() -> !buyer.received.isEmpty());

    buyer.sendMessage("35=q|11=m|530=7");
    waitUntil(() -> getField(buyer.received.getLast(), 912).equals("Y"));

    Set<String> cancelledIds = new HashSet<>();
    for (Message message : buyer.received) {
      if (getField(message, 150).equals("4")) {
        cancelledIds.add(getField(message, 37));
      } else if (cancelledIds.contains(getField(message, 37))) {
        assertThat(getField(message, 39)).isEqualTo("4");
      }
    }
    assertThat(cancelledIds).hasSizeGreaterThan(2048);
  }

  @Test
  void shouldListOrdersAfterEarlierMassCancel() {
    enterRestingSells(1);
    buyer.received.clear();

    buyer.sendMessage("35=q|11=m|530=7");
    buyer.sendMessage("35=AF|584=s|585=7");
    runFor(3);

    assertThat(buyer.received).map(message -> getField(message, 911)).contains("0");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1500})
  void shouldNotStateOrderBeforeItsAcceptance(int queuedReportCount) {
    assertAnswerBeforeAcceptance(
        queuedReportCount, "35=F|11=c|41=r14" + BUY, "unknown: gateway_queue_full");

    assertAnswers(buyer, "35=F|11=c|41=r14" + BUY, "35=9|11=c");
    assertAnswers(buyer, "35=D|11=c" + TERMS, "150=8|103=6");
  }

  @Test
  void shouldRefuseInvalidRequestAsBusyBeforeAcceptanceOfItsOrder() {
    assertAnswerBeforeAcceptance(
        0, "35=G|11=c|41=r14" + BUY + "|40=3|44=10|38=10", "busy: gateway_queue_full");

    assertAnswers(buyer, "35=D|11=c" + TERMS, "150=0");
  }

  private void assertAnswerBeforeAcceptance(
      int queuedReportCount, String request, String expectedText) {
    enterRestingSells(queuedReportCount);
    assertAnswers(buyer, "35=D|11=x" + TERMS, "150=0");
    for (int index = 0; index < 15; index++) {
      String namedId = index == 0 ? "late" : "r" + (index - 1);
      buyer.sendMessage("35=G|11=r%d|41=%s%s|44=10.005".formatted(index, namedId, TERMS));
    }

    runFor(5);
    buyer.received.clear();

    // The lookup for this rejection follows the requests after it.
    buyer.sendMessage(request);
    buyer.sendMessage("35=F|11=d|41=x" + BUY);

    buyer.sendMessage("35=q|11=m|530=1|55=SIM0|54=2");
    buyer.sendMessage("35=D|11=late" + TERMS);
    runFor(5);

    assertThat(buyer.received).hasSize(queuedReportCount + 4);
    buyer.received.removeIf(message -> getField(message, 54).equals("2"));
    assertMessages(buyer.received, "35=j|58=" + expectedText, "150=4|11=d", "150=0|11=late");
  }

  @Test
  void shouldNotRefuseAcceptedRequestsWhoseReportsAreDelayed() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    assertAnswers(buyer, "35=D|11=b" + TERMS, "150=0");
    disconnectBuyer();
    var other = logOn("OTHER", "RIVANNE", Map.of(7001, "1"));
    for (int index = 1; index <= 2000; index++) {
      int expectedCount = 2 * index;
      other.sendMessage("35=D|59=3|11=i" + index + TERMS);
      waitUntil(() -> other.received.size() == expectedCount);
    }
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    buyer.pauseAfterNextReport();
    buyer.sendMessage("35=G|11=a2|41=a" + TERMS);
    buyer.sendMessage("35=F|11=b2|41=b" + BUY);
    waitUntil(() -> other.received.size() == 4002);

    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().pauseProcess());
    buyer.setWritable(true);
    runFor(5);
    assertThat(buyer.received).noneMatch(message -> getField(message, 150).equals("5"));
    cluster.getNodes(Role.MATCHING).forEach(node -> node.getHost().resumeProcess());
    runFor(15);

    buyer.received.removeIf(message -> getField(message, 11).startsWith("i"));
    assertMessages(buyer.received, "150=0", "150=0", "150=5|11=a2", "150=4|11=b2");
  }

  /** Enters sell orders of the buyer's firm, slowly enough for the gateway's small queues. */
  private void enterRestingSells(int count) {
    for (int index = 0; index < count; index++) {
      int expectedCount = buyer.received.size() + 1;
      buyer.sendMessage("35=D|11=s%d|55=SIM0|54=2|40=2|44=20|38=1".formatted(index));
      waitUntil(() -> buyer.received.size() == expectedCount);
      assertThat(getField(buyer.received.getLast(), 150)).isEqualTo("0");
    }
  }
}
