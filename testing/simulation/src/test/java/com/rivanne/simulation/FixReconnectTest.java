package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.Role;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.fix.venue.SharedLimits;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A stock engine gets back into its session by itself, and its stored cancels execute. */
class FixReconnectTest extends FixScenario {
  private static final String TERMS = "|55=SIM0|54=1|40=2|44=10|38=10";
  private static final int ORDER_COUNT = 500;

  @Test
  void shouldAcceptLogonAfterRefusedReset() {
    resetAfterOrders();
    buyer.limits = new SharedLimits(4 << 20);
    buyer.logonFields.put(7001, "2");
    buyer.setConnecting(true);
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    buyer.logonFields.put(7001, "1");

    runFor(3);

    assertThat(buyer.session.isLoggedOn()).as("Logouts: %s", buyer.logoutTexts).isTrue();
    assertAnswers(buyer, "35=F|11=c|41=a0|55=SIM0|54=1", "150=4");
  }

  @Test
  void shouldExecuteCancelThatWasStoredBehindRefusedReset() {
    resetAfterOrders();
    buyer.limits = new SharedLimits(4 << 20);
    buyer.logonFields.put(7001, "2");
    buyer.setConnecting(true);
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    buyer.logonFields.put(7001, "1");

    assertAnswers(buyer, "35=F|11=c|41=a0|55=SIM0|54=1", "11=c|150=4");
  }

  @Test
  void shouldStartNewSessionFromNowAfterItsFirstLogonWasRefused() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    var engine = new ScriptedInitiator(run, "NEW", 1);
    engine.limits = new SharedLimits(4 << 20);
    assertMessages(engine.logOn(buyer.getGateway(), "7003=INVALID"), "35=5");

    assertMessages(engine.logOn(buyer.getGateway()), "35=A", "35=2");

    engine.nextSequence = 1;
    assertMessages(engine.exchangeMessage("35=4|43=Y|123=Y|36=4"));
    assertMessages(engine.receiveMessages());
  }

  @Test
  void shouldForgetARefusedResetOnceAnotherGatewayHasAcceptedALogon() throws Exception {
    disconnectBuyer();
    buyer.resetSequences();
    SharedLimits refusingLimits = new SharedLimits(4 << 20);
    buyer.limits = refusingLimits;
    buyer.logonFields.put(7001, "999999");
    buyer.setConnecting(true);
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    buyer.setConnecting(false);
    runFor(2);
    buyer.logonFields.put(7001, "1");
    buyer.limits = new SharedLimits(4 << 20);
    buyer.resetSequences();
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLoggedOn);
    resetAfterOrders();

    // The engine has lost its last writes.
    buyer.limits = refusingLimits;
    buyer.session.setNextSenderMsgSeqNum(2);
    buyer.setConnecting(true);
    runFor(3);

    assertThat(buyer.logoutTexts.getLast()).contains("too low");
    assertThat(buyer.session.isLoggedOn()).isFalse();
  }

  @Test
  void shouldAcceptLogonAfterResetThatWasInvalid() {
    resetAfterOrders();
    buyer.limits = new SharedLimits(4 << 20);
    buyer.logonFields.put(7003, "INVALID");
    buyer.setConnecting(true);
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    buyer.logonFields.remove(7003);

    runFor(3);

    assertThat(buyer.session.isLoggedOn()).as("Logouts: %s", buyer.logoutTexts).isTrue();
  }

  @Test
  void shouldAcceptLogonAfterResetThatWasRefusedForItsSendingTime() {
    resetAfterOrders();
    buyer.limits = new SharedLimits(4 << 20);
    buyer.clockError = Duration.ofMinutes(5);
    buyer.setConnecting(true);
    waitUntil(() -> !buyer.logoutTexts.isEmpty());
    buyer.clockError = Duration.ZERO;

    runFor(3);

    assertThat(buyer.logoutTexts.getFirst()).contains("SendingTime");
    assertThat(buyer.session.isLoggedOn()).as("Logouts: %s", buyer.logoutTexts).isTrue();
  }

  @Test
  @ExpectedToFail("No gateway has seen the reset; see journal/bugs/fix/refused-reset.md")
  void shouldAcceptLogonAfterResetThatReachedNoGateway() throws Exception {
    resetAfterOrders();
    buyer.limits = new SharedLimits(4 << 20);
    buyer.session.setNextSenderMsgSeqNum(2);
    buyer.setConnecting(true);

    runFor(3);

    assertThat(buyer.session.isLoggedOn()).isTrue();
  }

  @Test
  void shouldContinueAfterLogoutBehindExpiryAndArchiving() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    proposeDayCommand(DayCommand.Type.CLOSE);
    waitUntil(() -> buyer.received.size() == 2);
    // Confirms the expiry at the earliest after the Logout.
    buyer.endConnection(true);
    runFor(10);
    proposeDayCommand(DayCommand.Type.ARCHIVE);
    runFor(2);

    expectMessages(buyer, () -> buyer.setConnecting(true));

    assertThat(buyer.session.isLoggedOn()).as("Logouts: %s", buyer.logoutTexts).isTrue();
  }

  @Test
  void shouldExecuteStoredCancelAfterUnansweredLogon() {
    assertAnswers(buyer, "35=D|11=a" + TERMS, "150=0");
    SimulatedNode failed = buyer.getGateway();
    buyer.setConnecting(false);
    failed.killProcess();
    runFor(1);
    buyer.sendMessage("35=F|11=c|41=a|55=SIM0|54=1");
    buyer.gateways =
        List.of(
            cluster.getNodes(Role.GATEWAY).stream()
                .filter(SimulatedNode::isRunning)
                .findFirst()
                .orElseThrow());
    buyer.setConnecting(true);
    waitUntil(buyer.session::isLogonSent);
    buyer.dropInput();
    runFor(1);

    expectMessages(buyer, () -> buyer.dropConnection(true), "11=c|150=4");
  }

  private void resetAfterOrders() {
    for (int index = 0; index < ORDER_COUNT; index++) {
      buyer.sendMessage("35=D|11=a" + index + TERMS);
    }
    waitUntil(() -> buyer.received.size() == ORDER_COUNT);
    runFor(3);
    disconnectBuyer();
    buyer.resetSequences();
  }
}
