package com.rivanne.gateway.session;

import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.context.UnknownTokenCheck;
import com.rivanne.gateway.limits.FairShare;
import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.gateway.peer.Connectivity;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.SessionError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Bounds the number, the silence and the total output of a loop's sessions. Loop-owned. */
public final class SessionRegistry {
  private static final String STOPPING_MESSAGE = "the gateway is stopping; connect to another";
  private static final int SWEEPS_PER_SECOND = 4;
  public static final long SWEEP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / SWEEPS_PER_SECOND;

  private static final int LOGON_TIMEOUT_SECONDS = 10;
  private static final int IDLE_TIMEOUT_SECONDS = 15;
  private static final int CANCEL_ON_DISCONNECT_IDLE_TIMEOUT_SECONDS = 3;

  private final GatewayLimits limits;
  private final LoopContext context;
  private final SessionTable table;
  private final SequencedSet<Session> pendingLogons = new LinkedHashSet<>();
  private final Set<Session> unknownTokenSessions = new HashSet<>();
  private final SequencedSet<Session> sessions = new LinkedHashSet<>();
  private final Map<String, CredentialUsage> usageByTokenHash = new HashMap<>();

  private int revokedTokenCount;
  private boolean draining;
  private ClientAccess access;
  private Connectivity connectivity = Connectivity.NORMAL;
  private @Nullable SessionDrain degradedDrain;

  public SessionRegistry(LoopContext context) {
    limits = context.limits();
    this.context = context;
    table = new SessionTable(context.cluster().getShardCount());
    access = context.authenticator().getAccess();
  }

  public SessionTable getTable() {
    return table;
  }

  /** Returns the sessions that have logged on. */
  public Collection<Session> getSessions() {
    return sessions;
  }

  public void addConnection(Session session) {
    if (pendingLogons.size() >= limits.maxPendingLogons()) {
      pendingLogons
          .removeFirst()
          .closeWithError(
              SessionError.Code.UNAVAILABLE,
              "more than " + limits.maxPendingLogons() + " connections are waiting to log on");
    }
    pendingLogons.add(session);
  }

  /**
   * Counts {@code session} as logged on, or closes it and returns null if {@code credential} is at
   * a limit.
   */
  public @Nullable CredentialUsage tryAdmitSession(Session session, Credential credential) {
    if (draining) {
      session.closeWithError(SessionError.Code.UNAVAILABLE, STOPPING_MESSAGE);
      return null;
    }
    // A session can arrive from another loop after this one has ended its own.
    if (closeIfImpaired(session)) {
      return null;
    }
    // A logon can wait for an epoch after its token was checked.
    if (closeIfRefused(session) || closeIfRevoked(session, credential)) {
      return null;
    }
    CredentialUsage usage =
        usageByTokenHash.computeIfAbsent(
            credential.tokenSha256(), _ -> new CredentialUsage(context, credential));
    if (!FairShare.canAcquire(usage.getSessionCount(), sessions.size(), limits.maxSessions())) {
      refuseLogon(session, credential, "has too many sessions on this gateway");
      return null;
    }
    if (!usage.getLogonLimiter().tryAcquireUnit(context.loop().getTimeNs())) {
      refuseLogon(session, credential, "exceeds its logon rate on this gateway");
      return null;
    }
    usage.addSessionCount(1);
    context.activity().addSessions(1);
    pendingLogons.remove(session);
    sessions.add(session);
    return usage;
  }

  /** Call when the number of listed firms has changed. */
  public void updateWeights() {
    usageByTokenHash.values().forEach(CredentialUsage::updateWeight);
  }

  public void removeSession(Session session) {
    pendingLogons.remove(session);
    if (sessions.remove(session)) {
      session.getUsage().addSessionCount(-1);
      context.activity().addSessions(-1);
      table.removeSession(session);
    }
  }

  /** Refuses further logons, and runs {@code onDrained} once every session has been closed. */
  public void drainSessions(Runnable onDrained) {
    draining = true;
    new SessionDrain(context.loop(), sessions, STOPPING_MESSAGE, onDrained).runStep();
  }

  /** Sends the sessions to other gateways while {@code current} has a refusal. */
  public void applyConnectivity(Connectivity current) {
    if (current == connectivity) {
      return;
    }
    connectivity = current;
    if (degradedDrain != null) {
      degradedDrain.keepUnnotifiedSessions();
      degradedDrain = null;
    }
    String refusal = current.getRefusal();
    if (current == Connectivity.ISOLATED) {
      sessions.forEach(this::closeIfImpaired);
    } else if (refusal != null) {
      degradedDrain = new SessionDrain(context.loop(), sessions, refusal, () -> {});
      degradedDrain.runStep();
    }
  }

  /** Closes {@code session} and returns true if another gateway would serve it better. */
  public boolean closeIfImpaired(Session session) {
    String refusal = connectivity.getRefusal();
    if (refusal != null) {
      session.closeWithError(SessionError.Code.GATEWAY_STOPPING, refusal);
    }
    return refusal != null;
  }

  /** After this call, this loop forwards no request of {@code tokenIds}. */
  public void revokeTokens(List<Long> tokenIds) {
    int previousCount = revokedTokenCount;
    revokedTokenCount = context.authenticator().revokeTokens(tokenIds);
    if (revokedTokenCount != previousCount) {
      closeUnauthorizedSessions();
    }
  }

  /** Ends the sessions that a change of the {@code Authenticator} no longer allows. */
  public void closeUnauthorizedSessions() {
    for (CredentialUsage usage : usageByTokenHash.values()) {
      if (!context.authenticator().isValid(usage.getCredential())) {
        table.markRevoked(usage);
      }
    }
    usageByTokenHash.values().removeIf(CredentialUsage::isRevoked);
    // A gateway that was cut off from the ledger may see only the reopening of a closure.
    ClientAccess previousAccess = access;
    access = context.authenticator().getAccess();
    for (Session session : sessions) {
      if (session.isClosed()
          || closeIfRefused(session)
          || closeIfRevoked(session, session.getUsage().getCredential())) {
        continue;
      }
      if (!access.equals(previousAccess)) {
        session.closeWithError(
            SessionError.Code.UNAVAILABLE, "log on again to get the current history ID");
      }
    }
  }

  /** Call before any check of {@code logon}, so that the shards learn of its refusal. */
  public void identifySession(Session session, Logon logon) {
    Credential credential =
        logon.gracePeriodMs() == 0 ? null : context.authenticator().findCredential(logon.token());
    if (credential != null) {
      session.setSessionId(credential, logon);
    }
  }

  /** Returns the credential of {@code token}, or returns null and closes {@code session} soon. */
  public @Nullable Credential authenticateOrClose(Session session, String token) {
    if (closeIfRefused(session) || isCheckingToken(session)) {
      return null;
    }
    Credential credential = context.authenticator().findCredential(token);
    if (credential == null) {
      unknownTokenSessions.add(session);
      UnknownTokenCheck.startCheck(
          context.loop(),
          context.authenticator(),
          token,
          session::isClosed,
          verdict -> refuseToken(session, verdict));
    }
    return credential;
  }

  /** Returns whether {@code session} waits for the verdict on an unknown token, which closes it. */
  public boolean isCheckingToken(Session session) {
    return unknownTokenSessions.contains(session);
  }

  private void refuseToken(Session session, UnknownTokenCheck.Verdict verdict) {
    unknownTokenSessions.remove(session);
    if (session.isClosed()) {
      return;
    }
    session.closeWithError(
        verdict == UnknownTokenCheck.Verdict.INVALID
            ? SessionError.Code.INVALID_CREDENTIAL
            : SessionError.Code.UNAVAILABLE,
        verdict.getMessage());
  }

  /** Returns whether the gateway serves no client now, in which case {@code session} is closed. */
  private boolean closeIfRefused(Session session) {
    String refusal = context.authenticator().findRefusal();
    if (refusal != null) {
      session.closeWithError(SessionError.Code.UNAVAILABLE, refusal);
    }
    return refusal != null;
  }

  public void sweepSessions() {
    table.releaseIdleSlots();
    for (Session session : pendingLogons) {
      if (session.countSilentSweep() > LOGON_TIMEOUT_SECONDS * SWEEPS_PER_SECOND) {
        session.closeWithError(
            SessionError.Code.TIMEOUT, "no logon within " + LOGON_TIMEOUT_SECONDS + " s");
      }
    }
    for (Session session : sessions) {
      int timeoutSeconds =
          session.cancelsOnDisconnect()
              ? CANCEL_ON_DISCONNECT_IDLE_TIMEOUT_SECONDS
              : IDLE_TIMEOUT_SECONDS;
      if (session.countSilentSweep() > timeoutSeconds * SWEEPS_PER_SECOND) {
        session.closeWithError(
            SessionError.Code.TIMEOUT, "no message for " + timeoutSeconds + " s");
      }
    }
    long outputBytes = sumOutputBytes();
    if (outputBytes > limits.maxOutputBytes()) {
      closeSlowestReaders(outputBytes - limits.maxOutputBytes());
    }
  }

  public long sumOutputBytes() {
    return sessions.stream().mapToLong(Session::getOutputBytes).sum();
  }

  private boolean closeIfRevoked(Session session, Credential credential) {
    boolean revoked = !context.authenticator().isValid(credential);
    if (revoked) {
      session.closeWithError(
          SessionError.Code.INVALID_CREDENTIAL,
          "credential '" + credential.name() + "' has been revoked");
    }
    return revoked;
  }

  private static void refuseLogon(Session session, Credential credential, String cause) {
    session.closeWithError(
        SessionError.Code.UNAVAILABLE, "credential '" + credential.name() + "' " + cause);
  }

  private void closeSlowestReaders(long excessBytes) {
    List<Session> candidates = new ArrayList<>(sessions);
    candidates.sort(Comparator.comparingLong(Session::getOutputBytes));
    long releasedBytes = 0;
    while (releasedBytes < excessBytes && !candidates.isEmpty()) {
      Session session = candidates.removeLast();
      releasedBytes += session.getOutputBytes();
      session.closeWithError(
          SessionError.Code.UNAVAILABLE, "the gateway's output buffers are full");
    }
  }
}
