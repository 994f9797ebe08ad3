package com.rivanne.cli.verification;

import com.rivanne.cli.common.SymbolResolver;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.operator.OperatorException;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.ControlClient;
import com.rivanne.operator.control.ShardAnswers;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.FirmSet;
import com.rivanne.verification.event.BustAnswer;
import com.rivanne.verification.event.Restriction;
import com.rivanne.verification.recorder.RecordedAdditions;
import com.rivanne.verification.recorder.RecorderOptions;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Carries out a recording's operator commands on a real cluster. */
record ClusterOperator(OperatorSession session) implements RecorderOptions.Operator {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public CompletableFuture<?> changeRestriction(Restriction restriction, boolean inForce) {
    VenueControls venue = new VenueControls(session, COMMAND_TIMEOUT);
    List<Integer> ids =
        session.getConfig().instruments().stream()
            .filter(instrument -> instrument.symbol().equals(restriction.instrument()))
            .map(InstrumentConfig::id)
            .toList();
    if (restriction.startsAuction() && !inForce) {
      return endAuctions(venue, ids);
    }
    return venue
        .submitCommand(createCommand(restriction, ids, inForce))
        .thenApply(answers -> answers.requireAll(VenueControls.REPEAT_ADVICE));
  }

  private ShardCommand createCommand(Restriction restriction, List<Integer> ids, boolean inForce) {
    Function<FirmControl, ShardCommand> firmCommand =
        control ->
            new ShardCommand.SetFirmControl(
                FirmSet.of(restriction.firm()), control, inForce ? restriction.limit() : 0);
    return switch (restriction.reason()) {
      case INSTRUMENT_HALTED -> new ShardCommand.SetHalted(ids, inForce);
      case MARKET_CLOSED -> new AuctionCommand.SetClosed(ids, inForce);
      case NOT_ALLOWED_IN_PHASE ->
          new AuctionCommand.StartAuctions(ids, AuctionType.OPENING, restriction.limit());
      case PRICE_BAND ->
          new ShardCommand.SetBand(
              ids,
              inForce
                  ? new PriceBand(restriction.limit(), Restriction.BAND_BASIS_POINTS, false)
                  : null);
      case FIRM_QUANTITY_LIMIT -> firmCommand.apply(FirmControl.MAX_ORDER_QUANTITY);
      case FIRM_VALUE_LIMIT -> firmCommand.apply(FirmControl.MAX_ORDER_VALUE);
      case CREDIT_LIMIT ->
          new ShardCommand.SetCreditLimits(
              FirmSet.of(restriction.firm()),
              inForce ? restriction.limit() : 0,
              0,
              0,
              session.getConfig().getShardCount());
      case RATE_LIMITED -> firmCommand.apply(FirmControl.MAX_ORDER_RATE);
      default -> firmCommand.apply(FirmControl.BLOCKED);
    };
  }

  /** Fails if an uncross is postponed, so that the recorder repeats the call. */
  private static CompletableFuture<?> endAuctions(VenueControls venue, List<Integer> ids) {
    return venue
        .readStates()
        .thenCompose(
            states ->
                venue.submitCommand(new AuctionCommand.EndAuctions(listAuctions(states, ids))))
        .thenAccept(
            states -> {
              if (!listAuctions(states, ids).isEmpty()) {
                throw new OperatorException(
                    "the auction of instrument IDs " + ids + " is postponed");
              }
            });
  }

  private static List<AuctionId> listAuctions(
      ShardAnswers<ControlResponse.Outcome> states, List<Integer> ids) {
    return states.requireAll(VenueControls.REPEAT_ADVICE).stream()
        .flatMap(state -> state.auctions().instruments().stream())
        .filter(status -> ids.contains(status.instrumentId()))
        .map(InstrumentStatus::auction)
        .filter(Objects::nonNull)
        .map(InstrumentStatus.Auction::id)
        .toList();
  }

  @Override
  public CompletableFuture<BustAnswer> bustFill(String symbol, long sequence, long commandId) {
    List<InstrumentConfig> instruments = session.getConfig().instruments();
    InstrumentConfig instrument =
        instruments.get(new SymbolResolver(instruments).getInstrumentId(symbol));
    return new ControlClient(session, instrument.shard(), COMMAND_TIMEOUT)
        .bustTrade(new BustTrade(instrument.id(), sequence, "recorded test", commandId))
        .thenApply(
            outcome ->
                new BustAnswer(
                    symbol,
                    sequence,
                    BustAnswer.Result.valueOf(outcome.status().name()),
                    outcome.getEpoch()));
  }

  /** Extends the cluster to {@code count} more firms and instruments than {@code initial} has. */
  CompletableFuture<?> addFirmsAndInstruments(ClusterConfig initial, int count) {
    int firstId = initial.instruments().size();
    List<InstrumentConfig> added =
        IntStream.range(firstId, firstId + count)
            .mapToObj(
                id ->
                    new InstrumentConfig(
                        id, RecordedAdditions.getAddedSymbol(id), 1, id % initial.getShardCount()))
            .toList();
    return new VenueControls(session, COMMAND_TIMEOUT)
        .extendListing(_ -> new Listing(initial.firmCount() + count, added));
  }

  @Override
  public CompletableFuture<List<Integer>> changeCredential(
      String name, String token, int firm, boolean revokes) {
    var client = new CredentialClient(session, COMMAND_TIMEOUT);
    List<NodeConfig> gateways = session.getConfig().getNodes(Role.GATEWAY);
    return client
        .submitChange(
            new CredentialChange(Credential.forToken(name, token, FirmSet.of(firm)), revokes))
        .thenCompose(_ -> client.refreshGateways())
        .thenApply(
            unconfirmed ->
                gateways.stream()
                    .filter(gateway -> !unconfirmed.contains(gateway))
                    .map(gateways::indexOf)
                    .toList());
  }
}
