package com.rivanne.simulation;

import static com.rivanne.simulation.SimulatedInitiator.getField;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.MassCancel;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.protocol.Reason;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A request arrives after the close, although its retry has executed before it. */
class FixDelayedOriginalTest extends FixScenario {
  private static final String TERMS = "|55=SIM0|54=1|40=2|44=10|38=10";
  private static final String ORDER = "35=D|11=a" + TERMS;
  private static final String MASS_CANCEL = "35=q|11=m|530=7";
  private static final String UNKNOWN = "unknown: trading_day_required";
  private static final Duration DELAY = Duration.ofSeconds(7);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotExecuteOrderAfterRetryWithEarlierTransactTime(boolean delaysLogon) {
    var observer = logOn("OBSERVER", "RIVANNE", Map.of(7001, "1"));
    if (delaysLogon) {
      disconnectBuyer();
      buyer.resetSequences();
      buyer.sendsBeforeLogonAnswer = true;
      buyer.setConnecting(true);
    }
    buyer.setOutputDelay(DELAY);
    waitUntil(buyer.session::isLogonSent);
    buyer.sendMessage(ORDER);
    observer.clockError = Duration.ofSeconds(-1);
    observer.sendMessage(ORDER);
    waitUntil(() -> !observer.received.isEmpty());

    closeFirstDay(false);

    assertMessages(observer.received, "150=0", "150=C");
    assertThat(listRefusals()).containsExactly(UNKNOWN);
    // These follow the Heartbeat that confirms the day. Equal terms may still be a retry.
    buyer.sendMessage(ORDER);
    runFor(10);
    assertThat(listRefusals()).containsExactly(UNKNOWN, UNKNOWN);
    buyer.sendMessage(ORDER.replace("38=10", "38=20"));
    runFor(10);
    assertMessages(observer.received, "150=0", "150=C", "150=0");
  }

  /** Equal terms would refuse the order even if its arrival gave it its day. */
  @Test
  void shouldNotExecuteOrderAfterOtherTermsHaveUsedItsId() {
    var observer = logOn("OBSERVER", "RIVANNE", Map.of(7001, "1"));
    buyer.setOutputDelay(DELAY);
    buyer.sendMessage(ORDER);
    observer.clockError = Duration.ofSeconds(-1);
    observer.sendMessage(ORDER.replace("38=10", "38=20"));
    waitUntil(() -> !observer.received.isEmpty());

    closeFirstDay(false);

    assertMessages(observer.received, "150=0", "150=C");
    assertThat(listRefusals()).containsExactly(UNKNOWN);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotExecuteMassCancelAfterRetryOverAnotherInterface(boolean arrivesInResend) {
    var observer = logOn("OBSERVER", "RIVANNE", Map.of(7001, "1"));
    buyer.setOutputDelay(DELAY);
    buyer.sendMessage(MASS_CANCEL);
    cancelAllWithJavaClient();
    proposeDayCommand(DayCommand.Type.CLOSE);
    runFor(4);
    observer.sendMessage(ORDER);
    if (arrivesInResend) {
      buyer.dropConnection(true);
      buyer.setOutputDelay(Duration.ZERO);
    }

    runFor(6);

    assertMessages(observer.received, "150=0");
    assertThat(listRefusals()).containsExactly(UNKNOWN);
  }

  @Test
  void shouldNotRejectLostOrderWhoseRetryHasExecuted() {
    var observer = logOn("OBSERVER", "RIVANNE", Map.of(7001, "1"));
    disconnectBuyer();
    buyer.sendMessage(ORDER);
    observer.clockError = Duration.ofSeconds(-1);
    assertAnswers(observer, ORDER, "150=0");
    closeFirstDay(false);

    buyer.setConnecting(true);
    runFor(3);

    assertThat(listRefusals()).containsExactly(UNKNOWN);
    assertThat(buyer.received).noneMatch(message -> getField(message, 150).equals("8"));
  }

  private void cancelAllWithJavaClient() {
    var result = connectJavaClient().cancelOrders(MassCancel.forFirm(1, "m"));
    waitUntil(result::isDone);
    assertThat(result.join().reason()).isEqualTo(Reason.NONE);
  }

  private List<String> listRefusals() {
    return buyer.received.stream()
        .filter(message -> getField(message, 35).equals("j"))
        .map(message -> getField(message, 58))
        .toList();
  }
}
