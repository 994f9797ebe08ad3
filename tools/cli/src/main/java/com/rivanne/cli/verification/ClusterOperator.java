package com.rivanne.cli.verification;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.cluster.credential.CredentialChange;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.control.VenueControls;
import com.rivanne.operator.credential.CredentialClient;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Reason;
import com.rivanne.verification.event.Restriction;
import com.rivanne.verification.recorder.RecordedAdditions;
import com.rivanne.verification.recorder.RecorderOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Carries out a recording's operator commands on a real cluster. */
record ClusterOperator(OperatorSession session) implements RecorderOptions.Operator {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(10);

  @Override
  public CompletableFuture<?> changeRestriction(Restriction restriction, boolean inForce) {
    ShardCommand command;
    if (restriction.reason() == Reason.INSTRUMENT_HALTED
        || restriction.reason() == Reason.PRICE_BAND) {
      List<Integer> ids =
          session.getConfig().instruments().stream()
              .filter(instrument -> instrument.symbol().equals(restriction.instrument()))
              .map(InstrumentConfig::id)
              .toList();
      command =
          restriction.reason() == Reason.INSTRUMENT_HALTED
              ? new ShardCommand.SetHalted(ids, inForce)
              : new ShardCommand.SetBand(
                  ids,
                  inForce
                      ? new PriceBand(restriction.limit(), Restriction.BAND_BASIS_POINTS, false)
                      : null);
    } else {
      FirmControl control =
          switch (restriction.reason()) {
            case FIRM_QUANTITY_LIMIT -> FirmControl.MAX_ORDER_QUANTITY;
            case FIRM_VALUE_LIMIT -> FirmControl.MAX_ORDER_VALUE;
            case RATE_LIMITED -> FirmControl.MAX_ORDER_RATE;
            default -> FirmControl.BLOCKED;
          };
      command =
          new ShardCommand.SetFirmControl(
              FirmSet.of(restriction.firm()), control, inForce ? restriction.limit() : 0);
    }
    return new VenueControls(session, COMMAND_TIMEOUT)
        .submitCommand(command)
        .thenApply(answers -> answers.requireAll(VenueControls.REPEAT_ADVICE));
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
