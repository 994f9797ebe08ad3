package com.rivanne.client;

/**
 * Receives the report stream of a {@link RivanneClient} on the client's thread, so it must not
 * block. Each {@code cursor} resumes the stream just after its event. If a method throws, the
 * client closes, because going on would skip that event.
 */
public interface ReportListener {
  /** Delivers a report. The reports of one instrument come in the order of their events. */
  default void onReport(Report report, ReportCursor cursor) {}

  /**
   * Delivers the reversal of a fill, in order with the reports, if the subscription has the topic
   * of fills. Logs a warning by default.
   */
  default void onBust(BustReport bust, ReportCursor cursor) {
    System.getLogger(ReportListener.class.getName())
        .log(System.Logger.Level.WARNING, "the listener does not handle " + bust);
  }

  /** Delivers a settled change, in epoch order. It may precede the reports of its fills. */
  default void onNet(Net net, ReportCursor cursor) {}

  /** Every epoch through {@code epoch} is settled, and its changes have been delivered. */
  default void onEpochSettled(long epoch, ReportCursor cursor) {}
}
