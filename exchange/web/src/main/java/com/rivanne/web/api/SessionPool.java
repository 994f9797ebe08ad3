package com.rivanne.web.api;

import com.rivanne.client.ClientOptions;
import com.rivanne.client.RivanneClient;
import com.rivanne.client.SessionGroup;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.WebException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One gateway session for each token in use on an event loop, which owns the pool. HTTP requests
 * thus get the authorization, limits and batching of any other client.
 */
final class SessionPool {
  private static final int MAX_SESSION_COUNT = 512;
  private static final long SWEEP_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private final EventLoop loop;
  private final SessionGroup group;
  private final List<Endpoint.ClientPort> gateways;
  // In order of last use.
  private final SequencedMap<String, PooledSession> sessionsByToken = new LinkedHashMap<>();

  /** Can be called on any thread. */
  SessionPool(EventLoop loop, Endpoint.ClientPort gateway) {
    this.loop = loop;
    group = SessionGroup.createWithFixedGateways(loop);
    gateways = List.of(gateway);
    loop.execute(() -> loop.scheduleRepeating(SWEEP_INTERVAL_NS, this::closeIdleSessions));
  }

  /** Runs {@code call} with the session of {@code token}, which stays open until the call ends. */
  <T> CompletableFuture<T> callWithSession(
      String token, RequestScope scope, Function<RivanneClient, CompletableFuture<T>> call) {
    PooledSession pooled = sessionsByToken.get(token);
    PooledSession session = pooled == null ? openSession(token) : pooled;
    sessionsByToken.putLast(token, session);
    session.callCount++;
    session.recentlyUsed = true;
    CompletableFuture<T> result =
        (session.client.isDone() ? session.client : scope.resumeAfter(session.client))
            .thenCompose(call);
    var _ = result.whenCompleteAsync((_, _) -> session.callCount--, loop);
    return result;
  }

  private PooledSession openSession(String token) {
    if (sessionsByToken.size() >= MAX_SESSION_COUNT) {
      closeSession(
          sessionsByToken.values().stream()
              .filter(session -> session.callCount == 0)
              .findFirst()
              .orElseThrow(
                  () ->
                      new WebException(
                          HttpResponseStatus.SERVICE_UNAVAILABLE,
                          MAX_SESSION_COUNT + " other credentials have requests in progress")));
    }
    var session =
        new PooledSession(
            token, RivanneClient.connect(group, gateways, token, ClientOptions.DEFAULT));
    var _ =
        session
            .client
            .thenCompose(RivanneClient::getTermination)
            .whenCompleteAsync((_, _) -> sessionsByToken.remove(token, session), loop);
    return session;
  }

  private void closeIdleSessions() {
    for (PooledSession session : List.copyOf(sessionsByToken.values())) {
      if (!session.recentlyUsed && session.callCount == 0) {
        closeSession(session);
      }
      session.recentlyUsed = false;
    }
  }

  private void closeSession(PooledSession session) {
    sessionsByToken.remove(session.token);
    var _ = session.client.thenAccept(RivanneClient::close);
  }

  private static final class PooledSession {
    private final String token;
    private final CompletableFuture<RivanneClient> client;
    private int callCount;
    private boolean recentlyUsed;

    PooledSession(String token, CompletableFuture<RivanneClient> client) {
      this.token = token;
      this.client = client;
    }
  }
}
