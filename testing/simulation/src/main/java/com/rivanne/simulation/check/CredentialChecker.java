package com.rivanne.simulation.check;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.protocol.wire.SessionError;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Checks each logon against the credential changes that its gateway had to know when it began. */
public final class CredentialChecker {
  private final Set<String> revokedTokens = new HashSet<>();
  // By token, the indexes of the gateways that must know its latest change.
  private final Map<String, IntPredicate> informedGateways = new HashMap<>();

  /** A session, with what its gateway had to know of {@code token} when it was opened. */
  public record Logon(String token, int gatewayIndex, boolean knownIssued, boolean knownRevoked) {
    public void checkAcceptance() {
      checkRule(!knownRevoked, "a revoked token is never accepted", this);
    }
  }

  /** Notes that the operator is about to issue or revoke {@code token}. */
  public void startChange(String token, boolean revokes) {
    informedGateways.remove(token);
    if (revokes) {
      revokedTokens.add(token);
    }
  }

  /** Requires the latest change of {@code token} on each gateway, once {@code gateways} holds. */
  public void requireChange(String token, IntPredicate gateways) {
    informedGateways.merge(token, gateways, IntPredicate::or);
  }

  public Logon startLogon(String token, int gatewayIndex) {
    boolean informed = informedGateways.getOrDefault(token, _ -> false).test(gatewayIndex);
    boolean revoked = revokedTokens.contains(token);
    // Even a gateway that has missed a committed issue must not call the token invalid.
    boolean committed = informedGateways.containsKey(token);
    return new Logon(token, gatewayIndex, committed && !revoked, informed && revoked);
  }

  public void checkRefusal(Logon logon, SessionError error) {
    checkRule(
        error.code() == SessionError.Code.INVALID_CREDENTIAL
            && (!logon.knownIssued() || revokedTokens.contains(logon.token())),
        "an issued token is accepted until it is revoked",
        logon,
        error);
  }
}
