package com.rivanne.load;

import com.rivanne.protocol.Reason;
import java.util.List;
import java.util.Locale;

/**
 * The last second of a run.
 *
 * @param activity the name of the current phase, or what the run is waiting for
 * @param resultRate final results per second
 * @param retriedCount requests refused or unknown since the start of the run
 * @param retryReasons why requests were refused or unknown in this second
 */
public record LoadProgress(
    long elapsedS,
    String activity,
    long resultRate,
    double ackP50Ms,
    double ackP99Ms,
    long lagEpochs,
    long pendingCount,
    long retriedCount,
    List<Reason> retryReasons) {

  public String formatLine() {
    return String.format(
        Locale.ROOT,
        "%4d s  %-10s %,10d requests/s  ack p50 %6.2f ms  p99 %7.2f ms  lag %3d epochs"
            + "  pending %,d  refused or unknown %,d%s",
        elapsedS,
        activity,
        resultRate,
        ackP50Ms,
        ackP99Ms,
        lagEpochs,
        pendingCount,
        retriedCount,
        retryReasons.isEmpty() ? "" : " " + retryReasons.stream().map(Reason::getLabel).toList());
  }
}
