package com.rivanne.web.api;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.TradingSchedule;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.change.ChangeClient;
import com.rivanne.operator.change.ChangeSummary;
import com.rivanne.operator.control.InstrumentStates;
import com.rivanne.operator.control.MarketSummary;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.schedule.ScheduleClient;
import com.rivanne.operator.schedule.ScheduledPhase;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the instruments with their phases, prices and bands, and the schedule. Thread-safe. */
final class InstrumentRoute {
  private static final Duration NODE_TIMEOUT = Duration.ofSeconds(2);

  private final OperatorSession peers;
  private final SharedResult<InstrumentStates> states;
  private final SharedResult<ScheduleResponse> schedule;
  private final SharedResult<WebResponse> changes;

  private record InstrumentBody(
      String symbol,
      String tickSize,
      String state,
      @Nullable String bandLower,
      @Nullable String bandUpper,
      @Nullable AuctionBody auction,
      @Nullable String referencePrice,
      @Nullable String openingPrice,
      @Nullable String closingPrice,
      @Nullable String closingPriceSource) {}

  private record AuctionBody(
      String type,
      @Nullable String indicativePrice,
      String indicativeVolume,
      String surplus,
      @Nullable String surplusSide) {}

  private record InstrumentsBody(List<InstrumentBody> instruments, Map<String, Long> stateCounts) {}

  private record ChangesBody(List<ChangeSummary> changes) {}

  private record ScheduleBody(
      @Nullable String timeZone, @Nullable String phase, List<ScheduledPhase> upcoming) {}

  InstrumentRoute(OperatorSession peers) {
    this.peers = peers;
    VenueControls controls = new VenueControls(peers, NODE_TIMEOUT);
    states = new SharedResult<>(() -> controls.readStates().thenApply(InstrumentStates::new));
    schedule = new SharedResult<>(new ScheduleClient(peers, NODE_TIMEOUT)::readSchedule);
    ChangeClient changeClient = new ChangeClient(peers, NODE_TIMEOUT);
    changes =
        new SharedResult<>(
            () -> changeClient.listChanges().thenApply(records -> describeChanges(records, peers)));
  }

  CompletableFuture<WebResponse> listInstruments(Caller caller, Fields fields) {
    fields.allowFields(List.of("search", "state", "limit"));
    String search =
        fields.hasField("search") ? fields.getString("search").toUpperCase(Locale.ROOT) : "";
    String state =
        fields.hasField("state") ? fields.getEnum("state", TradingPhase.class).getLabel() : null;
    long limit =
        fields.hasField("limit")
            ? fields.getLong("limit", 0, Integer.MAX_VALUE)
            : Integer.MAX_VALUE;
    return states
        .awaitResult(caller.requestScope())
        .thenApply(current -> WebResponse.ofJson(selectInstruments(current, search, state, limit)));
  }

  CompletableFuture<WebResponse> listChanges(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    return changes.awaitResult(caller.requestScope());
  }

  CompletableFuture<WebResponse> describeSchedule(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    return schedule
        .awaitResult(caller.requestScope())
        .thenApply(
            response -> {
              TradingSchedule current = response.state().choice().schedule();
              ScheduleProgress progress = response.state().progress();
              return WebResponse.ofJson(
                  new ScheduleBody(
                      current == null ? null : current.timeZone(),
                      current == null || progress == null
                          ? null
                          : progress.step().action().getPhaseLabel(),
                      ScheduledPhase.listUpcoming(response)));
            });
  }

  private InstrumentsBody selectInstruments(
      InstrumentStates current, String search, @Nullable String state, long limit) {
    List<InstrumentBody> selected = new ArrayList<>();
    Map<String, Long> stateCounts = new TreeMap<>();
    // The shards' answers update the listing of peers, while the caller's session may lag.
    for (InstrumentConfig instrument : peers.getConfig().instruments()) {
      String ownState = current.describeState(instrument.id(), instrument.shard());
      stateCounts.merge(ownState, 1L, Long::sum);
      if (selected.size() < limit
          && (state == null || state.equals(ownState))
          && instrument.symbol().toUpperCase(Locale.ROOT).contains(search)) {
        selected.add(describeInstrument(instrument, current));
      }
    }
    return new InstrumentsBody(selected, stateCounts);
  }

  private static InstrumentBody describeInstrument(
      InstrumentConfig instrument, InstrumentStates states) {
    InstrumentStates.Band band = states.findBand(instrument.id());
    MarketSummary market = states.summarizeMarket(instrument.id());
    String auctionType = market.auctionType();
    return new InstrumentBody(
        instrument.symbol(),
        Prices.formatUnits(instrument.tickSize()),
        states.describeState(instrument.id(), instrument.shard()),
        band == null ? null : Objects.toString(band.lowerPrice(), null),
        band == null ? null : Objects.toString(band.upperPrice(), null),
        auctionType == null
            ? null
            : new AuctionBody(
                auctionType,
                Objects.toString(market.indicativePrice(), null),
                String.valueOf(market.indicativeVolume()),
                String.valueOf(market.surplus()),
                market.surplusSide()),
        Objects.toString(market.referencePrice(), null),
        Objects.toString(market.openingPrice(), null),
        Objects.toString(market.closingPrice(), null),
        market.closingPriceSource());
  }

  private static WebResponse describeChanges(List<ChangeRecord> records, OperatorSession peers) {
    List<InstrumentConfig> instruments = peers.getConfig().instruments();
    return WebResponse.ofJson(
        new ChangesBody(
            records.stream().map(record -> ChangeSummary.of(record, instruments)).toList()));
  }
}
