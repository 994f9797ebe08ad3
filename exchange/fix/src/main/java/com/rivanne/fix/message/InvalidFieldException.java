package com.rivanne.fix.message;

import com.rivanne.protocol.Reason;

/** A field of a well-formed message has a value that the venue cannot use. */
public final class InvalidFieldException extends Exception {
  private static final long serialVersionUID = 1;

  private final Reason reason;

  /** Describes a value that the venue does not support. */
  public InvalidFieldException(String message) {
    this(Reason.CONFLICTING_OPTIONS, message);
  }

  public InvalidFieldException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public String getText() {
    return String.valueOf(getMessage());
  }

  /** Returns the closest rejection of the venue, which determines the FIX reason code. */
  public Reason getReason() {
    return reason;
  }
}
