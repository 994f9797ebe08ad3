package com.rivanne.verification.recorder;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.ClientSession;
import com.rivanne.client.SessionGroup;
import com.rivanne.client.SessionListener;
import com.rivanne.protocol.wire.LogonAccepted;
import com.rivanne.protocol.wire.SessionError;
import com.rivanne.transport.Endpoint;
import com.rivanne.verification.event.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Issues and revokes one credential after another, and keeps trying all of their tokens on single
 * gateways. Owned by the recorder's event loop.
 */
final class RecordedCredentials {
  private static final int MAX_PAUSE_MS = 3000;
  private static final Duration LOGON_INTERVAL = Duration.ofMillis(200);
  private static final Duration LOGON_TIMEOUT = Duration.ofSeconds(2);

  private final RecorderContext context;
  private final RecorderOptions options;
  private final int firm;
  private final SessionGroup sessions;
  private final List<Token> tokens = new ArrayList<>();
  private boolean stopping;
  private boolean stopped;

  private record Token(String name, String secret) {}

  RecordedCredentials(RecorderContext context, RecorderOptions options, int firm) {
    this.context = context;
    this.options = options;
    this.firm = firm;
    sessions = new SessionGroup(context.loop);
  }

  void startRotating() {
    rotateCredential();
    attemptLogon();
  }

  void stop() {
    stopping = true;
  }

  /** Returns whether every credential is revoked, and none will follow. */
  boolean isStopped() {
    return stopped;
  }

  private void rotateCredential() {
    stopped = stopping;
    if (!stopped) {
      // Not from the seed, which the record reveals.
      var token = new Token("record-" + UUID.randomUUID(), UUID.randomUUID().toString());
      tokens.add(token);
      Runnable revoke =
          () -> changeCredential(token, true, context.takeTimestampNs(), this::rotateCredential);
      changeCredential(token, false, context.takeTimestampNs(), revoke);
    }
  }

  private void changeCredential(Token token, boolean revokes, long sentNs, Runnable continuation) {
    context.handleCompletion(
        options.operator().changeCredential(token.name(), token.secret(), firm, revokes),
        confirmedGateways -> {
          context.recordEvent(
              timeNs ->
                  new Event.CredentialChanged(
                      timeNs, sentNs, token.name(), revokes, confirmedGateways));
          runAfterPause(continuation);
        },
        _ -> runAfterPause(() -> changeCredential(token, revokes, sentNs, continuation)));
  }

  private void runAfterPause(Runnable task) {
    context.scheduleTask(Duration.ofMillis(context.random.nextInt(MAX_PAUSE_MS)), task);
  }

  private void attemptLogon() {
    if (stopped) {
      return;
    }
    Token token = context.drawChance(0.5) ? tokens.getLast() : context.drawElement(tokens);
    List<Endpoint.ClientPort> gateways = options.credential().gateways();
    int gatewayIndex = context.random.nextInt(gateways.size());
    long sentNs = context.takeTimestampNs();
    var listener =
        new SessionListener() {
          @Override
          public void onLogon(LogonAccepted logon) {
            recordDecision(true);
          }

          @Override
          public void onFailure(SessionError error) {
            recordDecision(false);
          }

          private void recordDecision(boolean accepted) {
            context.recordEvent(
                timeNs ->
                    new Event.LogonDecided(timeNs, sentNs, token.name(), gatewayIndex, accepted));
          }
        };
    ClientSession session =
        sessions.openSession(
            List.of(gateways.get(gatewayIndex)), token.secret(), ClientOptions.DEFAULT, listener);
    context.scheduleTask(LOGON_TIMEOUT, session::close);
    context.scheduleTask(LOGON_INTERVAL, this::attemptLogon);
  }
}
