package com.rivanne.load;

/** The figures of one phase. docs/load.md defines each. */
public record PhaseReport(
    String phase,
    double durationS,
    long offeredRate,
    long achievedRate,
    long requestCount,
    double fillsPerRequest,
    long rejectedCount,
    long refusedCount,
    long unknownCount,
    double ackP50Ms,
    double ackP99Ms,
    double ackP999Ms,
    double ackMaxMs,
    double worstShardAckP99Ms,
    double medianShardAckP99Ms,
    long reconnectedRequestCount,
    double reconnectedAckP50Ms,
    double reconnectedAckP99Ms,
    double uninterruptedAckP50Ms,
    double uninterruptedAckP99Ms,
    double settleP99Ms,
    long maxLagEpochs) {}
