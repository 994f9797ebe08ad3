package com.rivanne.verification.recorder;

import com.rivanne.client.ClientCredential;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The cluster and the workload of a recording.
 *
 * @param ledgerReader reads the last settled epoch linearizably
 * @param rate requests per second, not counting queries and retries of non-final results
 */
public record RecorderOptions(
    ClientCredential credential,
    Supplier<CompletableFuture<Long>> ledgerReader,
    long seed,
    int rate) {}
