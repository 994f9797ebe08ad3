package com.rivanne.cluster.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Derives the venue's firms and instruments from the shards' logs. A shard has only its own initial
 * instruments, so the local instrument file stands in for the shards that have not answered yet.
 * Not thread-safe.
 */
public final class ListingReconciler {
  private final Map<Integer, ShardListing> listingsByShard = new HashMap<>();
  private List<InstrumentConfig> initialInstruments;
  // The initial instruments with lower IDs exist, because a shard has one of them or a later one.
  private int confirmedIdLimit;
  private Listing additions = Listing.EMPTY;
  private ClusterConfig config;

  public ListingReconciler(ClusterConfig localConfig) {
    config = localConfig;
    initialInstruments = localConfig.instruments();
  }

  /** Returns the local configuration with the firms and instruments that are known by now. */
  public ClusterConfig getConfig() {
    return config;
  }

  /**
   * Takes the shard's additions and tick sizes, and drops the rows that were appended to the file
   * but never added.
   *
   * @throws ListingException if the file has other initial instruments than the shard
   */
  public void addListing(ShardListing listing) {
    // A shard has no firms before its configuration entry.
    if (listing.firmCount() == 0 || listing.equals(listingsByShard.get(listing.shard()))) {
      return;
    }
    Listing latest = additions.isExtensionOf(listing.additions()) ? additions : listing.additions();
    reconcileInitialInstruments(listing, latest.instruments());
    additions = latest;
    listingsByShard.put(listing.shard(), listing);
    int firmCount = Math.max(config.firmCount(), listing.firmCount());
    config =
        config.withReferenceData(listInstruments(), Math.max(firmCount, additions.firmCount()));
  }

  /** The additions have the tick sizes with which they were added. */
  private List<InstrumentConfig> listInstruments() {
    List<InstrumentConfig> instruments = additions.extendInstruments(initialInstruments);
    listingsByShard.values().stream()
        .flatMap(listing -> listing.openInstruments().stream())
        .filter(
            open ->
                open.id() < instruments.size() && open.isSameInstrument(instruments.get(open.id())))
        .forEach(open -> instruments.set(open.id(), open));
    return instruments;
  }

  private void reconcileInitialInstruments(ShardListing listing, List<InstrumentConfig> added) {
    NavigableMap<Integer, InstrumentConfig> openById = new TreeMap<>();
    listing.openInstruments().forEach(open -> openById.put(open.id(), open));
    int firstAddedId = added.isEmpty() ? Integer.MAX_VALUE : added.getFirst().id();
    int idLimit =
        added.isEmpty()
            ? Math.max(confirmedIdLimit, openById.isEmpty() ? 0 : openById.lastKey() + 1)
            : firstAddedId;
    if (initialInstruments.size() < idLimit) {
      throw createMismatch(
          "has %d rows, but the cluster was created with at least %d instruments"
              .formatted(initialInstruments.size(), idLimit));
    }
    List<InstrumentConfig> reconciled = new ArrayList<>();
    for (InstrumentConfig row : initialInstruments) {
      InstrumentConfig open = openById.get(row.id());
      boolean isMissing = open == null && row.shard() == listing.shard();
      if (row.id() >= firstAddedId || (isMissing && row.id() >= idLimit)) {
        break;
      }
      if (isMissing
          || (open != null
              && (open.shard() != row.shard() || !open.symbol().equals(row.symbol())))) {
        throw createMismatch(
            "has %s on shard %d as instrument %d, but shard %d has %s"
                .formatted(
                    row.symbol(),
                    row.shard(),
                    row.id(),
                    listing.shard(),
                    open == null ? "no such instrument" : open.symbol()));
      }
      reconciled.add(open == null ? row : open);
    }
    initialInstruments = reconciled;
    confirmedIdLimit = idLimit;
  }

  private static ListingException createMismatch(String difference) {
    return new ListingException(
        "the instrument file of this cluster directory "
            + difference
            + "; replace the directory with a new bundle");
  }
}
