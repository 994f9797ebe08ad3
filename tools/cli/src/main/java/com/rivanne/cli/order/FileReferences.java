package com.rivanne.cli.order;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.client.OrderQuery;
import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceData;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The firms and symbols of an order file. The rejection of an unlisted one is final, so a file that
 * was sent before a forgotten addition could not be sent again.
 */
final class FileReferences {
  private final OrderFile file;
  private final Set<String> symbols = new HashSet<>();
  private final BitSet firms = new BitSet();

  /** Reads the whole file, and throws if it is malformed. */
  FileReferences(OrderFile file) throws IOException {
    this.file = file;
    file.readRequests(
        request -> addRow(request.firm(), request.instrument()),
        request -> addRow(request.firm(), request.instrument()));
  }

  /** Refuses the file if shard 0 confirms that the listing lacks one of its symbols or firms. */
  void checkListing(RivanneClient client) throws IOException {
    Set<String> unlistedSymbols = findUnlistedSymbols(client);
    int firstUnlistedFirm = findFirstUnlistedFirm(client);
    if (!unlistedSymbols.isEmpty() || firstUnlistedFirm <= ClusterConfig.MAX_FIRM_COUNT) {
      file.refuseUnlistedReferences(unlistedSymbols, firstUnlistedFirm);
    }
  }

  /** Skips what would let memory grow with the file. */
  private void addRow(int firm, @Nullable String symbol) {
    if (ClusterConfig.ALL_FIRMS.contains(firm)) {
      firms.set(firm);
    }
    if (symbol != null && symbols.size() <= ReferenceData.MAX_INSTRUMENT_COUNT) {
      symbols.add(symbol);
    }
  }

  private Set<String> findUnlistedSymbols(RivanneClient client) {
    try {
      var listing = new SymbolResolver(ListingChecks.confirmSymbols(client, List.copyOf(symbols)));
      Set<String> unlistedSymbols = new HashSet<>(symbols);
      unlistedSymbols.removeIf(listing::isListed);
      return unlistedSymbols;
    } catch (CompletionException _) {
      // Shard 0 is unavailable, which the results of those rows report.
      return Set.of();
    }
  }

  /** Firms are numbered without gaps, so all above an unlisted one are unlisted. */
  private int findFirstUnlistedFirm(RivanneClient client) {
    for (int firm : firms.stream().toArray()) {
      Reason reason =
          client.getPermittedFirms().contains(firm) ? Reason.NONE : queryFirm(client, firm);
      if (reason == Reason.UNKNOWN_FIRM) {
        return firm;
      }
      if (!reason.getStatus().isFinal()) {
        break;
      }
    }
    return ClusterConfig.MAX_FIRM_COUNT + 1;
  }

  private static Reason queryFirm(RivanneClient client, int firm) {
    return ListingChecks.awaitReason(
        client.queryOrders(OrderQuery.ofClientOrderId(firm, "1"))::join);
  }
}
