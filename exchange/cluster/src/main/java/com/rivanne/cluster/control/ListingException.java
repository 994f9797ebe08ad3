package com.rivanne.cluster.control;

/** An instrument file or a command contradicts the instruments in a shard's log. */
public final class ListingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ListingException(String message) {
    super(message);
  }
}
