package com.rivanne.load;

import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.load.verification.EpochVerifier;
import com.rivanne.load.verification.Violations;
import com.rivanne.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/** The state that the connections of one event loop share. */
record WorkerContext(
    EventLoop loop,
    RequestTracker tracker,
    EpochVerifier verifier,
    Measurements measurements,
    Violations violations,
    AnswerBatch answers,
    @Nullable AuctionTracker auction) {}
