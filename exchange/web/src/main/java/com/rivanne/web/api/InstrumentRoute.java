package com.rivanne.web.api;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.InstrumentStates;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.protocol.Prices;
import com.rivanne.web.server.SharedResult;
import com.rivanne.web.server.WebResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists the instruments with their halts and price bands. Thread-safe. */
final class InstrumentRoute {
  private static final Duration SHARD_TIMEOUT = Duration.ofSeconds(2);

  private final OperatorSession peers;
  private final SharedResult<InstrumentStates> states;

  private record InstrumentBody(
      String symbol,
      String tickSize,
      String state,
      @Nullable String bandLower,
      @Nullable String bandUpper) {}

  private record InstrumentsBody(List<InstrumentBody> instruments) {}

  InstrumentRoute(OperatorSession peers) {
    this.peers = peers;
    VenueControls controls = new VenueControls(peers, SHARD_TIMEOUT);
    states = new SharedResult<>(() -> controls.readStates().thenApply(InstrumentStates::new));
  }

  CompletableFuture<WebResponse> listInstruments(Caller caller, Fields fields) {
    fields.allowFields(List.of());
    // The shards' answers update the listing of peers, while the caller's session may lag.
    return states
        .getResult()
        .thenApply(
            current ->
                WebResponse.ofJson(
                    new InstrumentsBody(
                        peers.getConfig().instruments().stream()
                            .map(instrument -> describeInstrument(instrument, current))
                            .toList())));
  }

  private static InstrumentBody describeInstrument(
      InstrumentConfig instrument, InstrumentStates states) {
    InstrumentStates.Band band = states.findBand(instrument.id());
    return new InstrumentBody(
        instrument.symbol(),
        Prices.formatUnits(instrument.tickSize()),
        states.describeState(instrument.id(), instrument.shard()),
        band == null ? null : Objects.toString(band.lowerPrice(), null),
        band == null ? null : Objects.toString(band.upperPrice(), null));
  }
}
