package com.rivanne.web.api;

import com.rivanne.web.server.Router;
import com.rivanne.web.server.WebResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Serves the dashboard and the OpenAPI file, which hold no data and so need no token. */
final class StaticFiles {
  private static final List<String> DASHBOARD_FILES =
      List.of(
          "api.js",
          "chart.js",
          "cluster.js",
          "credit.js",
          "dom.js",
          "events.js",
          "fills.js",
          "format.js",
          "lookup.js",
          "main.js",
          "market.js",
          "rates.js",
          "table.js",
          "icon.svg",
          "style.css");
  private static final Map<String, String> HEADERS =
      Map.of(
          "content-security-policy",
          "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'");

  private StaticFiles() {}

  static void addRoutes(Router router) {
    addRoute(router, "/", "/dashboard/index.html");
    addRoute(router, "/openapi.yaml", "/openapi.yaml");
    DASHBOARD_FILES.forEach(name -> addRoute(router, "/" + name, "/dashboard/" + name));
  }

  private static void addRoute(Router router, String path, String resourceName) {
    try (InputStream input =
        Objects.requireNonNull(StaticFiles.class.getResourceAsStream(resourceName), resourceName)) {
      WebResponse response =
          WebResponse.ofContent(getContentType(resourceName), input.readAllBytes())
              .withHeaders(HEADERS);
      router.addRoute("GET", path, _ -> CompletableFuture.completedFuture(response));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static String getContentType(String name) {
    return switch (name.substring(name.lastIndexOf('.'))) {
      case ".html" -> "text/html; charset=utf-8";
      case ".css" -> "text/css; charset=utf-8";
      case ".js" -> "text/javascript; charset=utf-8";
      case ".svg" -> "image/svg+xml";
      case ".yaml" -> "application/yaml";
      default -> throw new IllegalArgumentException("no content type for " + name);
    };
  }
}
