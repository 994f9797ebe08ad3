package com.rivanne.web.server;

import io.netty.handler.codec.http.HttpVersion;

/** What a connection has received, and must answer in its turn. */
sealed interface Exchange {
  /** A request, whose {@code bufferRelease} must run once it is answered or discarded. */
  record Accepted(
      String owner,
      WebRequest request,
      HttpVersion version,
      boolean keepAlive,
      Runnable bufferRelease)
      implements Exchange {}

  /** Input that cannot be read. The connection closes after the response. */
  record Refused(WebResponse response) implements Exchange {}
}
