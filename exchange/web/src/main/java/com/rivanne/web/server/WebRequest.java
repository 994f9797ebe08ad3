package com.rivanne.web.server;

import java.util.List;
import java.util.Map;

/**
 * A complete HTTP request.
 *
 * @param authorization the value of that header, or an empty string
 */
public record WebRequest(
    String method,
    String path,
    Map<String, List<String>> parameters,
    String authorization,
    byte[] body,
    RequestScope scope) {
  /** Omits the authorization, which is a secret. */
  @Override
  public String toString() {
    return method + " " + path;
  }
}
