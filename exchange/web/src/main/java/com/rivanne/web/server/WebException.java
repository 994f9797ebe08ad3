package com.rivanne.web.server;

import io.netty.handler.codec.http.HttpResponseStatus;

/** Ends a request with an error response that shows the message. */
public final class WebException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int statusCode;

  public WebException(HttpResponseStatus status, String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    statusCode = status.code();
  }

  public static WebException ofBadRequest(String message) {
    return new WebException(HttpResponseStatus.BAD_REQUEST, message);
  }

  WebResponse toResponse() {
    return WebResponse.ofError(
        HttpResponseStatus.valueOf(statusCode), String.valueOf(getMessage()));
  }
}
