package com.rivanne.load;

/**
 * What a {@link LoadWorker} tells its run at each poll. The epochs are 0 while it is sending.
 *
 * @param completeEpoch the epoch through which all of its fills and nets have arrived
 */
record WorkerStatus(
    boolean isSubscribed,
    boolean isSending,
    boolean haveReportsCaughtUp,
    long highestOpenEpoch,
    long completeEpoch,
    int pendingCount,
    int phaseIndex,
    Measurements.Interval interval) {

  boolean isDrained() {
    return !isSending && pendingCount == 0 && haveReportsCaughtUp;
  }
}
