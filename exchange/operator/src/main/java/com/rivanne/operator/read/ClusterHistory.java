package com.rivanne.operator.read;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.operator.ArchivedException;
import com.rivanne.operator.AsyncLoop;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.control.VenueControls;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The history that a running cluster holds. Thread-safe. */
public final class ClusterHistory implements HistorySource {
  private final OperatorSession session;
  private final Duration timeout;
  private final LedgerClient ledger;
  // A client remembers the replica that answered, so only its first call waits for a silent one.
  private final List<ShardClient> shards;

  /** {@code timeout} is how long a shard or the ledger may stay unreadable. */
  public ClusterHistory(OperatorSession session, Duration timeout) {
    this.session = session;
    this.timeout = timeout;
    ledger = new LedgerClient(session, timeout);
    shards =
        IntStream.range(0, session.getConfig().getShardCount())
            .mapToObj(shard -> new ShardClient(session, shard, timeout))
            .toList();
  }

  public OperatorSession getSession() {
    return session;
  }

  /** Reads the firms and instruments that were added since the session opened. */
  public CompletableFuture<Void> refreshListing() {
    return new VenueControls(session, timeout).refreshListing(Duration.ZERO);
  }

  @Override
  public CompletableFuture<?> confirmInstruments(int shard) {
    return new ControlClient(session, shard, timeout).readState();
  }

  /** Makes {@link #getInstruments} exactly those of the shards' logs. Needs every shard. */
  public CompletableFuture<?> confirmAllInstruments() {
    return CompletableFuture.allOf(
        IntStream.range(0, getShardCount())
            .mapToObj(this::confirmInstruments)
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public int getShardCount() {
    return session.getConfig().getShardCount();
  }

  @Override
  public int getFirmCount() {
    return session.getConfig().firmCount();
  }

  @Override
  public List<InstrumentConfig> getInstruments() {
    return session.getConfig().instruments();
  }

  @Override
  public LedgerClient getLedger() {
    return ledger;
  }

  @Override
  public ShardClient getShard(int shard) {
    return shards.get(shard);
  }

  @Override
  public CompletableFuture<EpochRange> readSettledRange() {
    return ledger
        .readCalendar()
        .thenApply(
            response ->
                new EpochRange(
                    response.calendar().getLastArchivedDay().closeEpoch() + 1,
                    response.head().settledEpoch()));
  }

  /**
   * Reads the calendar last, because a shard has no prices of a day that was archived meanwhile.
   */
  @Override
  public CompletableFuture<List<InstrumentClose>> readClosingPrices(int day) {
    var answers =
        IntStream.range(0, getShardCount())
            .mapToObj(shard -> new ControlClient(session, shard, timeout).readClosingPrices(day))
            .toList();
    return AsyncLoop.collectAll(answers)
        .thenCompose(
            prices ->
                ledger
                    .readCalendar()
                    .thenApply(
                        response -> {
                          if (day <= response.calendar().schedule().archivedDay()) {
                            throw new ArchivedException(
                                response.calendar().getLastArchivedDay().closeEpoch());
                          }
                          return prices.stream()
                              .flatMap(answer -> answer.closes().stream())
                              .sorted(Comparator.comparingInt(InstrumentClose::instrumentId))
                              .toList();
                        }));
  }

  @Override
  public CompletableFuture<Optional<EpochRange>> readDayRange(int day) {
    return ledger
        .readCalendar()
        .thenApply(
            response -> {
              TradingCalendar calendar = response.calendar();
              if (day == calendar.getOpenDay()) {
                return Optional.of(
                    new EpochRange(
                        calendar.getLastClosedDay().closeEpoch() + 1,
                        response.head().settledEpoch()));
              }
              return day < 1 || day > calendar.getOpenDay()
                  ? Optional.empty()
                  : Optional.of(EpochRange.ofDay(calendar, day));
            });
  }
}
