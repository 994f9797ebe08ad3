package com.rivanne.gateway.context;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.ListingException;
import com.rivanne.cluster.control.ListingReconciler;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** The firms and instruments, as the shards' leaders announce them. Loop-owned. */
public final class VenueListing {
  private final Consumer<ShardListing> publisher;
  private final ListingReconciler reconciler;

  private final Map<Integer, Long> tenuresByShard = new HashMap<>();
  private ClusterConfig config;
  private ReferenceData referenceData;
  private Listener listener = (_, _) -> {};
  private Runnable dayListener = () -> {};
  private volatile int tradingDay = 1;
  private boolean confirmed;

  /** Learns of added firms and instruments, and of new tick sizes. */
  @FunctionalInterface
  public interface Listener {
    void onChange(int previousFirmCount, ReferenceData previous);
  }

  public VenueListing(ClusterConfig config, Consumer<ShardListing> publisher) {
    reconciler = new ListingReconciler(config);
    this.publisher = publisher;
    this.config = config;
    referenceData = createReferenceData(config);
  }

  public int getFirmCount() {
    return config.firmCount();
  }

  public ReferenceData getReferenceData() {
    return referenceData;
  }

  /** Returns whether any leader has sent a notice, without which the listing may lack additions. */
  public boolean isConfirmed() {
    return confirmed;
  }

  public void markConfirmed() {
    confirmed = true;
  }

  public void setListener(Listener value) {
    listener = value;
  }

  /** Thread-safe. */
  public int getTradingDay() {
    return tradingDay;
  }

  public void setDayListener(Runnable value) {
    dayListener = value;
  }

  public void advanceTradingDay(int day) {
    if (day > tradingDay) {
      tradingDay = day;
      dayListener.run();
    }
  }

  /**
   * Returns whether the listing has corrected an instrument that clients may have been told. A
   * {@link ListingException} ends the process, before any request reaches that shard.
   */
  public boolean addListing(ShardListing listing, long tenure) {
    // A deposed leader may have earlier tick sizes, and has no addition that its successor lacks.
    if (tenure < tenuresByShard.merge(listing.shard(), tenure, Math::max)) {
      return false;
    }
    ClusterConfig previous = config;
    reconciler.addListing(listing);
    config = reconciler.getConfig();
    publisher.accept(listing);
    if (config.equals(previous)) {
      return false;
    }
    ReferenceData known = referenceData;
    referenceData = createReferenceData(config);
    if (!referenceData.isExtensionOf(known)) {
      return true;
    }
    listener.onChange(previous.firmCount(), known);
    return false;
  }

  private static ReferenceData createReferenceData(ClusterConfig cluster) {
    return new ReferenceData(
        cluster.getShardCount(),
        cluster.instruments().stream()
            .map(
                listed ->
                    new Instrument(listed.id(), listed.symbol(), listed.tickSize(), listed.shard()))
            .toList());
  }
}
