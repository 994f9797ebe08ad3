package com.rivanne.matching;

import com.rivanne.protocol.OrderRequest;

/** Keeps requests out of the entries of an {@link EntryBuilder}. */
@FunctionalInterface
public interface RequestFilter {
  /** What becomes of one request. */
  enum Decision {
    LOG,
    /** The filter has answered the request. */
    SKIP,
    /** The request, and the later ones of its stream, must be offered again after a search. */
    HOLD,
    /** The request, and all behind it, must be offered again later. */
    WAIT
  }

  /**
   * Decides about the request at {@code index} of the records being added.
   *
   * @param idInFlight whether an earlier request that is not applied yet may use its ID
   */
  Decision filterRequest(int index, OrderRequest request, boolean idInFlight);
}
