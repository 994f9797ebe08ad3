package com.rivanne.operator.control;

import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Ends auctions of one shard, and waits for their uncrosses. Can be used once. */
public final class AuctionEnder {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final ControlClient client;
  private final EventLoop loop;
  private final long deadlineNs;

  /**
   * Each instrument that was in an auction is in one list, with its status afterwards.
   *
   * @param pending these uncross by themselves after their halt or postponement
   */
  public record Result(List<InstrumentStatus> ended, List<InstrumentStatus> pending) {}

  AuctionEnder(ControlClient client, EventLoop loop, Duration timeout) {
    this.client = client;
    this.loop = loop;
    deadlineNs = loop.getTimeNs() + timeout.toNanos();
  }

  /** {@code selection} returns the instrument IDs. */
  CompletableFuture<Result> endAuctions(Function<ShardListing, List<Integer>> selection) {
    return client
        .readState()
        .thenCompose(
            state -> {
              Set<Integer> instrumentIds = new HashSet<>(selection.apply(state.listing()));
              List<AuctionId> auctions =
                  state.auctions().instruments().stream()
                      .filter(status -> instrumentIds.contains(status.instrumentId()))
                      .map(InstrumentStatus::auction)
                      .filter(Objects::nonNull)
                      .map(InstrumentStatus.Auction::id)
                      .toList();
              return client
                  .submitFrom(state.controls().revision(), new EndAuctions(auctions))
                  .thenCompose(outcome -> awaitUncrosses(auctions, outcome));
            });
  }

  private CompletableFuture<Result> awaitUncrosses(List<AuctionId> auctions, Outcome outcome) {
    Map<Integer, AuctionId> auctionsByInstrument =
        auctions.stream().collect(Collectors.toMap(AuctionId::instrumentId, Function.identity()));
    Result result = new Result(new ArrayList<>(), new ArrayList<>());
    for (InstrumentStatus status : outcome.auctions().instruments()) {
      AuctionId requested = auctionsByInstrument.get(status.instrumentId());
      if (requested != null) {
        boolean isRunning = status.auction() != null && status.auction().id().equals(requested);
        (isRunning ? result.pending() : result.ended()).add(status);
      }
    }
    boolean isPostponed =
        result.pending().stream().anyMatch(status -> status.phase() != TradingPhase.HALTED);
    return isPostponed && loop.getTimeNs() - deadlineNs < 0
        ? AsyncLoop.waitFor(loop, POLL_INTERVAL)
            .thenCompose(_ -> client.readState())
            .thenCompose(next -> awaitUncrosses(auctions, next))
        : CompletableFuture.completedFuture(result);
  }
}
