package com.rivanne.verification.recorder;

import com.rivanne.client.ClientCredential;
import com.rivanne.verification.event.BustAnswer;
import com.rivanne.verification.event.Restriction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The cluster and the workload of a recording.
 *
 * @param ledgerReader reads the last settled epoch linearizably
 * @param operator changes the restrictions and credentials of the recorded firms and instruments
 * @param rate requests per second, not counting queries and retries of non-final results
 */
public record RecorderOptions(
    ClientCredential credential,
    Supplier<CompletableFuture<Long>> ledgerReader,
    Operator operator,
    long seed,
    int rate) {
  /** The operator's access to the cluster. */
  public interface Operator {
    /** The future fails unless every shard has applied the change. */
    CompletableFuture<?> changeRestriction(Restriction restriction, boolean inForce);

    /** All attempts of one command have the same {@code commandId}. */
    CompletableFuture<BustAnswer> bustFill(String symbol, long sequence, long commandId);

    /** Issues or revokes a credential, and returns the indexes of the gateways that confirm it. */
    CompletableFuture<List<Integer>> changeCredential(
        String name, String token, int firm, boolean revokes);
  }
}
