package com.rivanne.web.server;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects a route by exact path and method. Thread-safe once all routes are added. */
public final class Router {
  private static final Logger LOGGER = LoggerFactory.getLogger(Router.class);

  private final Map<String, Map<String, Route>> routesByPath = new HashMap<>();

  /** Runs on a server thread, so it must not block. It may fail with {@link WebException}. */
  public interface Route {
    CompletableFuture<WebResponse> handleRequest(WebRequest request);
  }

  public void addRoute(String method, String path, Route route) {
    Map<String, Route> routes = routesByPath.computeIfAbsent(path, _ -> new TreeMap<>());
    routes.put(method, route);
    if (method.equals("GET")) {
      // The codec omits the body.
      routes.put("HEAD", route);
    }
  }

  /** Returns a future that never fails. */
  CompletableFuture<WebResponse> handleRequest(WebRequest request) {
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::callRoute)
        .exceptionally(failure -> describeFailure(request, failure));
  }

  private CompletableFuture<WebResponse> callRoute(WebRequest request) {
    request.scope().requireOpenConnection();
    Map<String, Route> routes = routesByPath.get(request.path());
    if (routes == null) {
      throw new WebException(
          HttpResponseStatus.NOT_FOUND, "no resource has the path " + request.path());
    }
    Route route = routes.get(request.method());
    if (route != null) {
      return route.handleRequest(request);
    }
    String methods = String.join(", ", routes.keySet());
    return CompletableFuture.completedFuture(
        WebResponse.ofError(
                HttpResponseStatus.METHOD_NOT_ALLOWED, request.path() + " allows only " + methods)
            .withHeaders(Map.of("allow", methods)));
  }

  private static WebResponse describeFailure(WebRequest request, Throwable failure) {
    if (failure.getCause() instanceof WebException exception) {
      return exception.toResponse();
    }
    LOGGER.error("{} failed", request, failure);
    return WebResponse.ofError(
        HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; see the node's log");
  }
}
