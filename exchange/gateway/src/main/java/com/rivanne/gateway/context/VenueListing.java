package com.rivanne.gateway.context;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.ReferenceData;
import java.util.function.Consumer;

/** The firms and instruments of the configuration, and those that leaders announce. Loop-owned. */
public final class VenueListing {
  private final Consumer<Listing> publisher;
  private ClusterConfig config;
  private ReferenceData referenceData;
  private Listener listener = (_, _) -> {};
  private Runnable dayListener = () -> {};
  private volatile int tradingDay = 1;
  private boolean confirmed;

  /** Learns of a change, with the counts from before it. */
  @FunctionalInterface
  public interface Listener {
    void onGrowth(int previousFirmCount, int previousInstrumentCount);
  }

  public VenueListing(ClusterConfig config, Consumer<Listing> publisher) {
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

  public void addListing(Listing listing) {
    int firmCount = config.firmCount();
    int instrumentCount = config.instruments().size();
    if (listing.firmCount() > firmCount || listing.getInstrumentIdLimit() > instrumentCount) {
      config = listing.extendConfig(config);
      referenceData = createReferenceData(config);
      publisher.accept(listing);
      listener.onGrowth(firmCount, instrumentCount);
    }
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
