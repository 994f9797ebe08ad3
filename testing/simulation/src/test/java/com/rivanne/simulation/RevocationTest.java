package com.rivanne.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevocationTest {
  private static final Credential DESK = Credential.forToken("desk", "first", FirmSet.of(1));

  private final Scenario scenario = new Scenario(1);
  private final CredentialClient operator =
      new CredentialClient(scenario.operator, Duration.ofSeconds(20));
  private final EventLoop clientLoop = scenario.cluster.startClientHost().getEventLoop(0);

  @Test
  void shouldEndSessionOnGatewayThatIsCutOffFromLedger() {
    Client client = issueAndLogOn(DESK, "first");
    scenario.partitionNodes(
        scenario.cluster.getNodes(Role.GATEWAY), scenario.cluster.getNodes(Role.LEDGER));

    revokeCredential(DESK);

    scenario.waitUntil(client.session::isClosed);
    assertThat(client.errorCodes).containsExactly(SessionError.Code.INVALID_CREDENTIAL);
  }

  @Test
  void shouldCallNoTokenInvalidWithoutReadingTheLedger() {
    issueAndLogOn(Credential.forToken("other", "other", FirmSet.of(2)), "other");
    scenario.partitionNodes(
        scenario.cluster.getNodes(Role.GATEWAY), scenario.cluster.getNodes(Role.LEDGER));
    scenario.awaitResult(operator.submitChange(new CredentialChange(DESK, false)));
    Client valid = new Client("first");
    Client invalid = new Client("never issued");

    scenario.runFor(Duration.ofSeconds(8));
    assertThat(valid.errorCodes).isEmpty();
    assertThat(invalid.errorCodes).isEmpty();
    scenario.run.simulator().getNetwork().healPartitions();

    scenario.waitUntil(() -> valid.session.isLoggedOn() && invalid.session.isClosed());
    assertThat(invalid.errorCodes).containsExactly(SessionError.Code.INVALID_CREDENTIAL);
  }

  @Test
  void shouldInformPausedGatewayAfterEveryShardHasRestarted() {
    Client client = issueAndLogOn(DESK, "first");
    List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
    scenario.partitionNodes(gateways, scenario.cluster.getNodes(Role.LEDGER));
    gateways.forEach(gateway -> gateway.getHost().pauseProcess());

    revokeCredential(DESK);
    scenario.cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::killProcess);
    scenario.cluster.getNodes(Role.MATCHING).forEach(SimulatedNode::restartProcess);
    gateways.forEach(gateway -> gateway.getHost().resumeProcess());

    scenario.waitUntil(client.session::isClosed);
    assertThat(client.errorCodes).containsExactly(SessionError.Code.INVALID_CREDENTIAL);
  }

  @Test
  void shouldNotConfirmRevocationWhileShardIsDown() {
    issueAndLogOn(DESK, "first");
    scenario.getMembers(0).forEach(SimulatedNode::killProcess);

    assertThatThrownBy(() -> revokeCredential(DESK)).hasMessageContaining("may still execute");
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0"})
  void shouldPassCheckpointsOnlyToSuccessorWithSameFirms(int firm, long expectedVersion) {
    assertThat(issueAndLogOn(DESK, "first").swapCheckpoint(0).version()).isOne();
    revokeCredential(DESK);

    Client successor =
        issueAndLogOn(Credential.forToken("desk", "second", FirmSet.of(firm)), "second");

    assertThat(successor.swapCheckpoint(SwapCheckpoint.READ_ONLY).version())
        .isEqualTo(expectedVersion);
  }

  private Client issueAndLogOn(Credential credential, String token) {
    scenario.awaitResult(operator.submitChange(new CredentialChange(credential, false)));
    scenario.awaitResult(operator.refreshGateways());
    Client client = new Client(token);
    scenario.waitUntil(client.session::isLoggedOn);
    return client;
  }

  private void revokeCredential(Credential credential) {
    scenario.awaitResult(operator.submitChange(new CredentialChange(credential, true)));
    scenario.awaitResult(operator.fenceRevokedTokens(credential.name()));
  }

  private final class Client implements SessionListener {
    private final List<SessionError.Code> errorCodes = new ArrayList<>();
    private final CompletableFuture<Checkpoint> answer = new CompletableFuture<>();
    private final ClientSession session;

    Client(String token) {
      session =
          new SessionGroup(clientLoop)
              .openSession(scenario.cluster.getClientPorts(), token, ClientOptions.DEFAULT, this);
    }

    Checkpoint swapCheckpoint(long expectedVersion) {
      clientLoop.execute(
          () ->
              session.swapCheckpoint(new SwapCheckpoint("state", expectedVersion, new byte[] {1})));
      return scenario.awaitResult(answer);
    }

    @Override
    public void onCheckpoint(Checkpoint checkpoint) {
      answer.complete(checkpoint);
    }

    @Override
    public void onFailure(SessionError error) {
      errorCodes.add(error.code());
    }
  }
}
