package com.rivanne.cli.common;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.load.LoadException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.Prices;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Starts and ends a workload's opening auctions, as {@code rivanne auction} does. Thread-safe. */
public final class AuctionOperator {
  private final VenueControls venue;
  private final Duration timeout;
  private final Consumer<String> progressListener;

  /** {@code session} must know every instrument of the workload. */
  public AuctionOperator(
      OperatorSession session, Duration timeout, Consumer<String> progressListener) {
    venue = new VenueControls(session, timeout);
    this.timeout = timeout;
    this.progressListener = progressListener;
  }

  public CompletableFuture<?> startAuctions(List<Integer> instrumentIds) {
    return venue
        .changeInstruments(
            listInstruments(instrumentIds),
            ids -> new StartAuctions(ids, AuctionType.OPENING, Prices.NONE))
        .thenAccept(
            answers ->
                answers.requireAll("end the others' auctions with 'rivanne auction end --all'"));
  }

  public CompletableFuture<?> endAuctions(List<Integer> instrumentIds) {
    progressListener.accept(
        "Ending the opening auctions of " + instrumentIds.size() + " instruments");
    return venue
        .endAuctions(listInstruments(instrumentIds), timeout)
        .thenAccept(
            answers -> {
              if (answers.requireAll("run 'rivanne auction end --all'").stream()
                  .anyMatch(result -> !result.pending().isEmpty())) {
                throw new LoadException("some opening auctions are halted or postponed");
              }
            });
  }

  private List<InstrumentConfig> listInstruments(List<Integer> instrumentIds) {
    return instrumentIds.stream().map(venue.getConfig().instruments()::get).toList();
  }
}
