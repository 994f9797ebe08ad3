package com.rivanne.verification.check;

import com.rivanne.client.Request;
import java.util.Objects;

/** The identity of a request. */
record RequestKey(int firm, String instrument, String clientOrderId) {
  static RequestKey of(Request request) {
    return new RequestKey(request.firm(), request.instrument(), request.clientOrderId());
  }

  /** Returns the key that a cancel or a replace names. */
  static RequestKey ofOriginal(Request request) {
    return new RequestKey(
        request.firm(),
        request.instrument(),
        Objects.requireNonNull(request.originalClientOrderId()));
  }
}
