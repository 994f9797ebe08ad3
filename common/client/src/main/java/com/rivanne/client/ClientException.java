package com.rivanne.client;

import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.SessionError;
import org.jspecify.annotations.Nullable;

/** A connection, a query or a report stream failed. A refused order is a result, not this. */
public final class ClientException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Reason queryReason;
  private final SessionError.@Nullable Code sessionErrorCode;

  ClientException(String message) {
    super(message);
    queryReason = Reason.NONE;
    sessionErrorCode = null;
  }

  ClientException(SessionError error) {
    super("gateway refused the session with " + error.code() + ": " + error.message());
    queryReason = Reason.NONE;
    sessionErrorCode = error.code();
  }

  ClientException(Reason queryReason) {
    super("query failed: " + queryReason.getLabel());
    this.queryReason = queryReason;
    sessionErrorCode = null;
  }

  ClientException(String message, Throwable cause) {
    super(message, cause);
    queryReason = Reason.NONE;
    sessionErrorCode = null;
  }

  /** Returns why the venue refused the session, or null for any other failure. */
  public SessionError.@Nullable Code getSessionErrorCode() {
    return sessionErrorCode;
  }

  /** Returns why the venue did not answer a query, or {@link Reason#NONE} for any other failure. */
  public Reason getQueryReason() {
    return queryReason;
  }
}
