package com.rivanne.load;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a run.
 *
 * @param auction null unless the workload has an opening auction
 * @param verified whether every check passed, in all phases and while the books were filled
 * @param violations descriptions of the first failed checks
 * @param scheduleCompleted false if overdue requests were still unsent when the timeout expired
 * @param restingOrders this run's orders that rest at its end
 * @param peakTrackedRequests the sum over event loops of the most requests in memory at once
 */
public record LoadReport(
    @JsonUnwrapped PhaseReport burst,
    @JsonUnwrapped @Nullable AuctionReport auction,
    boolean verified,
    List<String> violations,
    boolean scheduleCompleted,
    long seed,
    long restingOrders,
    long peakTrackedRequests,
    List<PhaseReport> phases) {}
