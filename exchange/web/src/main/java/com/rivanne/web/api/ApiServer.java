package com.rivanne.web.api;

import com.rivanne.client.ClientException;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.gateway.Gateway;
import com.rivanne.gateway.context.Authenticator;
import com.rivanne.gateway.context.UnknownTokenCheck;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.feed.HistoryChangedException;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.protocol.Reason;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.netty.NettyEventLoops;
import com.rivanne.transport.netty.NodeCredential;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.Router;
import com.rivanne.web.server.ServerLimits;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebException;
import com.rivanne.web.server.WebRequest;
import com.rivanne.web.server.WebResponse;
import com.rivanne.web.server.WebServer;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A gateway's HTTP API and dashboard. {@code openapi.yaml} describes the routes. */
public final class ApiServer {
  private static final String BEARER_PREFIX = "Bearer ";
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  private final Router router = new Router();
  private final Gateway gateway;
  private final Authenticator authenticator;
  private final NettyEventLoops loops;
  private final List<SessionPool> sessionPools;
  private final SharedResult<WebResponse> status;

  /**
   * Gets the body of a POST request, or else the parameters of the URL. It must create its response
   * on the connection's thread, to which the caller's {@code RequestScope} returns after a read.
   */
  private interface Operation {
    CompletableFuture<WebResponse> execute(Caller caller, Fields fields);
  }

  private record CredentialBody(String name, String firms, boolean readOnly) {}

  private ApiServer(
      Gateway gateway,
      OperatorSession peers,
      Endpoint.ClientPort clientPort,
      NettyEventLoops loops) {
    this.loops = loops;
    sessionPools =
        loops.getEventLoops().stream().map(loop -> new SessionPool(loop, clientPort)).toList();
    this.gateway = gateway;
    authenticator = gateway.getAuthenticator();
    StatusCollector collector = new StatusCollector(peers, STATUS_TIMEOUT);
    status =
        new SharedResult<>(() -> StatusBody.collectBody(collector).thenApply(WebResponse::ofJson));
    HistoryRoutes history = new HistoryRoutes(peers, gateway);

    StaticFiles.addRoutes(router);
    addOperation("POST", "/v1/orders", OrderRoutes::submitRequest);
    addOperation("POST", "/v1/orders/batch", OrderRoutes::submitBatch);
    addOperation("POST", "/v1/orders/mass-cancel", OrderRoutes::cancelOrders);
    addOperation("GET", "/v1/orders", OrderRoutes::queryOrders);
    addOperation("GET", "/v1/orders/live", new LiveOrderRoute()::listOrders);
    addOperation("GET", "/v1/fills", history::readFills);
    addOperation("GET", "/v1/statement", history::readStatement);
    addOperation("GET", "/v1/nets", new NetsRoute(peers, authenticator)::readEpochs);
    InstrumentRoute instruments = new InstrumentRoute(peers);
    addOperation("GET", "/v1/instruments", instruments::listInstruments);
    addOperation("GET", "/v1/instruments/changes", instruments::listChanges);
    addOperation("GET", "/v1/schedule", instruments::describeSchedule);
    CreditRoutes credit = new CreditRoutes(peers);
    addOperation("GET", "/v1/credit", credit::readUsage);
    addOperation("GET", "/v1/credit/warnings", credit::listWarnings);
    addOperation("GET", "/v1/trading-day", (_, fields) -> describeTradingDay(fields));
    addOperation("GET", "/v1/history", this::describeHistory);
    addOperation("GET", "/v1/credential", ApiServer::describeCredential);
    addOperation("GET", "/v1/status", this::readStatus);
  }

  /**
   * Serves until the process ends.
   *
   * @param clientPort where this process reaches {@code gateway} as a client
   * @param loops run both connections and sessions, so that a request wakes no other thread
   */
  public static void startServer(
      InetSocketAddress bindAddress,
      Supplier<NodeCredential> certificate,
      Gateway gateway,
      OperatorSession peers,
      Endpoint.ClientPort clientPort,
      NettyEventLoops loops)
      throws IOException {
    ApiServer api = new ApiServer(gateway, peers, clientPort, loops);
    WebServer server = new WebServer(api.router, ServerLimits.API);
    server.enableTls(certificate);
    server.setOwnerResolver(
        authorization -> {
          Credential credential = api.authenticator.findCredential(getToken(authorization));
          return credential == null ? null : credential.tokenSha256();
        });
    server.bind(loops.createServerBootstrap(), bindAddress);
  }

  private void addOperation(String method, String path, Operation operation) {
    router.addRoute(method, path, request -> callOperation(operation, request));
  }

  private CompletableFuture<WebResponse> callOperation(Operation operation, WebRequest request) {
    String refusal = authenticator.findRefusal();
    if (refusal != null) {
      throw new WebException(HttpResponseStatus.SERVICE_UNAVAILABLE, refusal);
    }
    if (gateway.isDraining()) {
      throw new WebException(HttpResponseStatus.SERVICE_UNAVAILABLE, "this gateway is stopping");
    }
    String impairment = gateway.getConnectivity().getRefusal();
    if (impairment != null) {
      throw new WebException(HttpResponseStatus.SERVICE_UNAVAILABLE, impairment);
    }
    String token = getToken(request.authorization());
    Credential credential = authenticator.findCredential(token);
    if (credential == null) {
      return token.isEmpty()
          ? CompletableFuture.completedFuture(
              createUnauthorized("expected the header 'Authorization: Bearer TOKEN'"))
          : refuseToken(token, request.scope());
    }
    Thread connectionThread = Thread.currentThread();
    return sessionPools
        .get(loops.getCurrentLoopIndex())
        .callWithSession(
            token,
            request.scope(),
            client ->
                operation.execute(
                    new Caller(credential, client, request.scope()), parseFields(request)))
        .thenApply(response -> requireThread(connectionThread, response))
        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(translateFailure(failure)));
  }

  private CompletableFuture<WebResponse> refuseToken(String token, RequestScope scope) {
    CompletableFuture<UnknownTokenCheck.Verdict> result = new CompletableFuture<>();
    UnknownTokenCheck.startCheck(
        loops.getEventLoops().get(loops.getCurrentLoopIndex()),
        authenticator,
        token,
        scope.getCancellation()::isDone,
        result::complete);
    return result.thenApply(
        verdict ->
            verdict == UnknownTokenCheck.Verdict.INVALID
                ? createUnauthorized(verdict.getMessage())
                : WebResponse.ofError(
                    HttpResponseStatus.SERVICE_UNAVAILABLE, verdict.getMessage()));
  }

  private static WebResponse createUnauthorized(String problem) {
    return WebResponse.ofError(HttpResponseStatus.UNAUTHORIZED, problem)
        .withHeaders(Map.of("www-authenticate", "Bearer"));
  }

  /** Fails an operation that works for one request on a thread that all credentials share. */
  private static WebResponse requireThread(Thread connectionThread, WebResponse response) {
    if (!Thread.currentThread().equals(connectionThread)) {
      throw new IllegalStateException(
          "the response was created on "
              + Thread.currentThread().getName()
              + ", expected "
              + connectionThread.getName());
    }
    return response;
  }

  private CompletableFuture<WebResponse> readStatus(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    if (caller.credential().firms().getFirmCount() < ClusterConfig.MAX_FIRM_COUNT) {
      throw caller.createRefusal("was not issued with '--firms all'");
    }
    return status.awaitResult(caller.requestScope());
  }

  private CompletableFuture<WebResponse> describeHistory(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    String historyId = Long.toString(authenticator.getAccess().historyId());
    return CompletableFuture.completedFuture(WebResponse.ofJson(Map.of("history_id", historyId)));
  }

  private static CompletableFuture<WebResponse> describeCredential(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    Credential credential = caller.credential();
    return CompletableFuture.completedFuture(
        WebResponse.ofJson(
            new CredentialBody(
                credential.name(),
                caller.client().getPermittedFirms().toString(),
                credential.readOnly())));
  }

  /** Reads the gateway's day, because the caller's session receives it later. */
  private CompletableFuture<WebResponse> describeTradingDay(Fields fields) {
    fields.allowFields(List.of());
    return CompletableFuture.completedFuture(
        WebResponse.ofJson(Map.of("trading_day", gateway.getLatestTradingDay())));
  }

  private static Fields parseFields(WebRequest request) {
    if (!request.method().equals("POST")) {
      return Fields.parseParameters(request.parameters());
    }
    if (!request.parameters().isEmpty()) {
      // An ignored parameter could widen a mass cancel.
      throw WebException.ofBadRequest(
          "a POST request takes its fields in a JSON body, not in the URL; found "
              + request.parameters().keySet());
    }
    return Fields.parseBody(request.body());
  }

  /** Returns an empty string if {@code header} has no bearer token. */
  private static String getToken(String header) {
    return header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        ? header.substring(BEARER_PREFIX.length()).strip()
        : "";
  }

  static Throwable translateFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    if (cause instanceof HistoryChangedException) {
      return new WebException(HttpResponseStatus.CONFLICT, String.valueOf(cause.getMessage()));
    }
    if (cause instanceof OperatorException || cause instanceof ClientException) {
      return new WebException(
          isCausedByArchive(cause)
              ? HttpResponseStatus.GONE
              : HttpResponseStatus.SERVICE_UNAVAILABLE,
          String.valueOf(cause.getMessage()));
    }
    return failure;
  }

  private static boolean isCausedByArchive(Throwable failure) {
    return failure instanceof ArchivedException
        || (failure instanceof ClientException exception
            && exception.getQueryReason() == Reason.TRADING_DAY_ARCHIVED);
  }
}
