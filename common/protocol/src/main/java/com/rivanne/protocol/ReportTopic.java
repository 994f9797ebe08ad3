package com.rivanne.protocol;

/** A class of reports that a subscription selects. A set of topics travels as a bit mask. */
public enum ReportTopic {
  FILLS,
  /** Orders accepted, replaced and cancelled. */
  ORDER_EVENTS,
  /** Settled changes, and a notice for each settled epoch. */
  NETS;

  /** The mask that selects every topic. */
  public static final int ALL_MASK = 0b111;

  public int getMask() {
    return 1 << ordinal();
  }

  public boolean isSelectedBy(int topicMask) {
    return (topicMask & getMask()) != 0;
  }
}
