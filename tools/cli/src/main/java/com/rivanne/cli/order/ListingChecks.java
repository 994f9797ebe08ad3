package com.rivanne.cli.order;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.ClientException;
import com.rivanne.client.RivanneClient;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Keeps a gateway that has missed an addition from making a command deny a symbol. */
final class ListingChecks {
  private ListingChecks() {}

  /**
   * Returns the listing, which shard 0 confirms first if it lacks one of the typed {@code symbols}.
   *
   * @throws CompletionException if shard 0 does not answer
   */
  static ReferenceData confirmSymbols(RivanneClient client, List<String> symbols) {
    ReferenceData listing = client.getReferenceData();
    return symbols.stream().allMatch(new SymbolResolver(listing)::isListed)
        ? listing
        : client.confirmListing().join();
  }

  /**
   * As {@link #confirmSymbols}, but returns {@link Reason#NONE} on success, or else the result of a
   * request for {@code symbol}.
   */
  static Reason tryConfirmSymbol(RivanneClient client, String symbol) {
    return awaitReason(() -> confirmSymbols(client, List.of(symbol)));
  }

  /** Returns {@link Reason#NONE} if the blocking {@code query} succeeds, or else why it failed. */
  static Reason awaitReason(Runnable query) {
    try {
      query.run();
      return Reason.NONE;
    } catch (CompletionException exception) {
      return exception.getCause() instanceof ClientException cause
              && cause.getQueryReason() != Reason.NONE
          ? cause.getQueryReason()
          : Reason.NO_GATEWAY;
    }
  }
}
