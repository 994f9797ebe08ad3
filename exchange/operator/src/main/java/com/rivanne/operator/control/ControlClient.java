package com.rivanne.operator.control;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.ControlResponse.Refusal;
import com.rivanne.cluster.control.ControlResponse.RejectionPage;
import com.rivanne.cluster.control.ShardChanges;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.operator.GroupCaller;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.UnusableResponseException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Sends commands to one shard's leader, and adds each answer's listing to the session. A failure is
 * an {@link OperatorException}. Thread-safe.
 */
public final class ControlClient {
  private final OperatorSession session;
  private final int shard;
  private final GroupCaller caller;

  public ControlClient(OperatorSession session, int shard, Duration timeout) {
    this.session = session;
    this.shard = shard;
    caller = new GroupCaller(session, shard, ServiceId.CONTROL, timeout);
  }

  /** Returns a state that reflects every command that was completed before this call. */
  public CompletableFuture<Outcome> readState() {
    return sendRequest(new ControlRequest(shard, 0, null));
  }

  public CompletableFuture<ShardControls> readControls() {
    return readState().thenApply(Outcome::controls);
  }

  /**
   * Applies {@code command} at least once. After a success, no delayed copy of it can apply. After
   * a failure one can, until the shard applies its next command.
   */
  public CompletableFuture<Outcome> submitCommand(ShardCommand command) {
    return readControls().thenCompose(controls -> submitFrom(controls.revision(), command));
  }

  /** Completes once the bust is committed, or can never be. After a failure it may still apply. */
  public CompletableFuture<BustOutcome> bustTrade(BustTrade command) {
    return sendRequest(new ControlRequest(shard, 0, command), BustOutcome.class);
  }

  /** Returns a page that reflects every command that was completed before this call. */
  CompletableFuture<RejectionPage> readRejections(int firstIndex) {
    return sendRequest(ControlRequest.createRejectionRead(shard, firstIndex), RejectionPage.class);
  }

  /** Returns a state that reflects every command that was completed before this call. */
  public CompletableFuture<ShardChanges> readChanges() {
    return sendRequest(ControlRequest.createChangeRead(shard), ShardChanges.class);
  }

  /** Reads the closing prices of a day that is closed and not archived. */
  public CompletableFuture<ControlResponse.ClosingPrices> readClosingPrices(int day) {
    return sendRequest(
        ControlRequest.createClosingPriceRead(shard, day), ControlResponse.ClosingPrices.class);
  }

  /** As {@link #submitCommand}, for a caller that has just read {@code revision}. */
  CompletableFuture<Outcome> submitFrom(long revision, ShardCommand command) {
    return sendRequest(new ControlRequest(shard, revision, command))
        .thenCompose(
            outcome ->
                outcome.applied()
                    ? CompletableFuture.completedFuture(outcome)
                    : submitFrom(outcome.controls().revision(), command));
  }

  private CompletableFuture<Outcome> sendRequest(ControlRequest request) {
    return sendRequest(request, Outcome.class)
        .thenApply(
            outcome -> {
              session.addListing(outcome.listing());
              return outcome;
            });
  }

  private <T> CompletableFuture<T> sendRequest(ControlRequest request, Class<T> responseType) {
    return caller
        .sendRequest(
            request::writeTo,
            frame -> {
              ControlResponse response = ControlResponse.readFrom(frame);
              if (response instanceof Refusal refusal) {
                throw new UnusableResponseException(refusal.reason());
              }
              return response;
            })
        .thenApply(
            response -> {
              if (response instanceof ControlResponse.Rejection rejection) {
                throw new CommandRejectedException(shard, rejection.reason());
              }
              return responseType.cast(response);
            });
  }
}
