package com.rivanne.simulation;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.simulation.check.CredentialChecker;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;

/**
 * Issues and revokes one credential after another through the faults of a run, while clients try
 * all of their tokens on single gateways.
 */
final class CredentialRotator {
  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Choices choices;
  private final CredentialClient operator;
  private final EventLoop clientLoop;
  private final SessionGroup sessions;
  private final CredentialChecker checker = new CredentialChecker();
  private final List<String> tokens = new ArrayList<>();
  private int openSessionCount;
  private boolean rotating;
  private boolean stopped;

  CredentialRotator(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
    choices = run.createChoices();
    clientLoop = cluster.startClientHost().getEventLoop(0);
    sessions = new SessionGroup(clientLoop);
    operator =
        new CredentialClient(
            new OperatorSession(cluster::getConfig, clientLoop), choices.drawDuration(400, 2000));
  }

  void start() {
    rotateCredential();
    scheduleLogon();
  }

  void stop() {
    stopped = true;
  }

  /** Returns whether every token is revoked, and the gateways have ended all of their sessions. */
  boolean isIdle() {
    return !rotating && openSessionCount == 0;
  }

  /** All tokens share one name, so a delayed duplicate of a change meets a later credential. */
  private void rotateCredential() {
    rotating = !stopped;
    if (rotating) {
      String token = "token " + tokens.size();
      tokens.add(token);
      changeToken(token, false, () -> changeToken(token, true, this::rotateCredential));
    }
  }

  private void changeToken(String token, boolean revokes, Runnable continuation) {
    run.traceEvent((revokes ? "operator revokes " : "operator issues ") + token);
    var change =
        new CredentialChange(Credential.forToken("rotated", token, FirmSet.of(1)), revokes);
    checker.startChange(token, revokes);
    run.repeatCommand(
        () -> operator.submitChange(change),
        () -> {
          List<SimulatedHost> earlierHosts =
              cluster.getNodes(Role.GATEWAY).stream().map(SimulatedNode::getHost).toList();
          // Any later process of a gateway starts after the commit.
          checker.requireChange(token, gatewayIndex -> !earlierHosts.get(gatewayIndex).isAlive());
          run.repeatCommand(
              () ->
                  operator
                      .refreshGateways()
                      .thenAccept(unconfirmed -> confirmChange(token, unconfirmed)),
              () -> run.schedule(choices.drawDuration(5, 1500), continuation));
        });
  }

  private void confirmChange(String token, List<NodeConfig> unconfirmedGateways) {
    List<NodeConfig> gateways = cluster.getConfig().getNodes(Role.GATEWAY);
    checker.requireChange(token, index -> !unconfirmedGateways.contains(gateways.get(index)));
  }

  private void scheduleLogon() {
    if (!stopped) {
      openSessionCount++;
      clientLoop.execute(this::openSession);
      run.schedule(choices.drawDuration(20, 400), this::scheduleLogon);
    }
  }

  private void openSession() {
    String token = choices.drawPercent(70) ? tokens.getLast() : choices.pickOne(tokens);
    int gatewayIndex = choices.drawInt(0, cluster.getClientPorts().size() - 1);
    CredentialChecker.Logon logon = checker.startLogon(token, gatewayIndex);
    var listener =
        new SessionListener() {
          @Override
          public void onLogon(LogonAccepted accepted) {
            run.coverage().countEvent("rotated token accepted");
            logon.checkAcceptance();
          }

          @Override
          public void onFailure(SessionError error) {
            run.coverage().countEvent("rotated token refused");
            checker.checkRefusal(logon, error);
            openSessionCount--;
          }
        };
    sessions.openSession(
        List.of(cluster.getClientPorts().get(gatewayIndex)),
        token,
        ClientOptions.DEFAULT,
        listener);
  }
}
