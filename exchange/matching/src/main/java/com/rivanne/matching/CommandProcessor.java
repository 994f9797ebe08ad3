package com.rivanne.matching;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ChangeCommand;
import com.rivanne.cluster.control.ControlResponse.Outcome;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardCommand.ExpireSessions;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.cluster.control.ShardCommand.ImportRejections;
import com.rivanne.cluster.control.ShardCommand.RevokeTokens;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetFirmControl;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.cluster.control.ShardListing;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.history.ShardHistory;
import com.rivanne.matching.auction.Auctions;
import com.rivanne.matching.book.OrderStore;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.TradingPhase;
import com.rivanne.protocol.TradingState;
import com.rivanne.settlement.ShardEpochs;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.LongHashSet;

/** Applies {@link ShardCommand}s, and holds the controls in force. Owned by the shard's loop. */
public final class CommandProcessor {
  private final int shard;
  private final Markets markets;
  private final OrderStore orders;
  private final BulkCanceller bulkCanceller;
  private final RiskChecker riskChecker;
  private final Auctions auctions;
  private final ExposureTracker exposures;
  private final PriceBands bands;
  private final InstrumentChanges changes;
  private final SessionTable sessions = new SessionTable();
  private final RevocationTable revocations;
  private final ReferenceRejections rejections;
  private ShardControls controls = ShardControls.NONE;
  private boolean lastCommandApplied;
  private int lastCancelledCount;

  CommandProcessor(
      ShardHistory history,
      ShardEpochs epochs,
      Markets markets,
      MatchingEngine engine,
      RevocationTable revocations,
      ReferenceRejections rejections) {
    this.rejections = rejections;
    this.revocations = revocations;
    this.shard = history.getShard();
    this.markets = markets;
    this.bands = new PriceBands(markets);
    this.orders = markets.getOrders();
    this.bulkCanceller = engine.getBulkCanceller();
    this.riskChecker = engine.getRiskChecker();
    this.auctions = engine.getAuctions();
    this.exposures = engine.getExposures();
    changes =
        new InstrumentChanges(
            markets, history, epochs, bulkCanceller, id -> changeHalts(List.of(id), true));
  }

  public ShardControls getControls() {
    return controls;
  }

  public ShardListing getListing() {
    ShardConfig config = markets.getConfig();
    return new ShardListing(shard, config.firmCount(), config.instruments(), controls.listing());
  }

  /** Returns what market data shows of one of the shard's instruments. */
  public TradingState getTradingState(int instrumentId) {
    return markets.getTradingState(instrumentId);
  }

  public InstrumentChanges getChanges() {
    return changes;
  }

  PriceBands getBands() {
    return bands;
  }

  public SessionTable getSessions() {
    return sessions;
  }

  /** Returns the outcome of a request that changes nothing. */
  public Outcome describeState() {
    return createOutcome(false, 0);
  }

  /** Returns the outcome of the command entry that has just been applied. */
  public Outcome getLastOutcome() {
    return createOutcome(lastCommandApplied, lastCancelledCount);
  }

  /** Applies the body of a command entry, or returns false if that entry must be suspended. */
  boolean applyCommand(ByteReader entry) {
    long expectedRevision = entry.readSignedVarLong();
    boolean fenced = expectedRevision != ShardEntries.ANY_REVISION;
    if (!markets.isConfigured() || (fenced && expectedRevision != controls.revision())) {
      lastCommandApplied = false;
      lastCancelledCount = 0;
      return true;
    }
    int cancelledCount =
        switch (ShardCommand.readFrom(entry)) {
          case SetHalted command -> setHalted(command);
          case AuctionCommand command -> applyAuctionCommand(command);
          case ChangeCommand command -> changes.applyCommand(command);
          case SetBand command -> setBand(command);
          case SetFirmControl command -> setFirmControl(command);
          case SetCreditLimits command -> setCreditLimits(command);
          case ExtendListing command -> extendListing(command);
          case ImportRejections command -> importRejections(command);
          case ExpireSessions command -> expireSessions(command);
          case RevokeTokens command -> revokeTokens(command);
          case BustTrade _ -> throw new MalformedDataException("a bust is logged without its fill");
        };
    if (cancelledCount == BulkCanceller.SUSPENDED) {
      return false;
    }
    if (fenced) {
      controls = controls.withNextRevision();
    }
    riskChecker.setControls(controls);
    lastCommandApplied = true;
    lastCancelledCount = cancelledCount;
    return true;
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    return sessions.captureState().andThen(controls::writeTo);
  }

  void restoreState(ByteReader reader) {
    sessions.restoreState(reader);
    controls = ShardControls.readFrom(reader);
    controls.phases().keySet().forEach(id -> markets.getMarket(id).setHalted(true));
    riskChecker.setControls(controls);
  }

  private Outcome createOutcome(boolean applied, int cancelledCount) {
    return new Outcome(
        applied,
        cancelledCount,
        getListing(),
        controls,
        bands.listBands(),
        auctions.describeMarkets(),
        exposures.getCredit().getLimits(),
        exposures.getCredit().getRenewalCount());
  }

  private void overrideReference(List<Integer> instrumentIds, long price) {
    if (price != Prices.NONE) {
      changes.overridePrice(instrumentIds, PriceOverrides.Kind.REFERENCE, price);
    }
  }

  private void changeHalts(List<Integer> instrumentIds, boolean halted) {
    controls =
        controls.withPhase(instrumentIds, halted ? TradingPhase.HALTED : TradingPhase.TRADING);
    for (int instrumentId : instrumentIds) {
      markets.getMarket(instrumentId).setHalted(halted);
      markets.publishState(instrumentId);
    }
  }

  // Each of the following returns the number of cancelled orders, or BulkCanceller.SUSPENDED.

  private int setHalted(SetHalted command) {
    auctions.prepareCommand();
    changeHalts(
        command.instrumentIds().stream().filter(markets::hasMarket).toList(), command.halted());
    return 0;
  }

  private int applyAuctionCommand(AuctionCommand command) {
    if (!auctions.applyCommand(command)) {
      return BulkCanceller.SUSPENDED;
    }
    if (command instanceof AuctionCommand.StartAuctions start) {
      changeHalts(
          start.instrumentIds().stream()
              .filter(id -> controls.getPhase(id) == TradingPhase.HALTED)
              .toList(),
          false);
      overrideReference(start.instrumentIds(), start.referencePrice());
    } else if (command instanceof AuctionCommand.SetRanges ranges) {
      overrideReference(ranges.instrumentIds(), ranges.referencePrice());
    }
    return 0;
  }

  private int setBand(SetBand command) {
    for (int instrumentId : command.instrumentIds()) {
      if (markets.hasMarket(instrumentId)) {
        bands.setBand(instrumentId, command.band());
        markets.publishState(instrumentId);
      }
    }
    changes.overridePrice(
        command.instrumentIds(),
        PriceOverrides.Kind.BAND_CENTER,
        command.band() == null ? Prices.NONE : command.band().referencePrice());
    return 0;
  }

  private int setFirmControl(SetFirmControl command) {
    int cancelledCount = 0;
    if (command.control() == FirmControl.BLOCKED && command.value() != 0) {
      cancelledCount =
          bulkCanceller.cancelOrders(
              order -> command.firms().contains(orders.getFirm(order)), CancelCause.FIRM_BLOCKED);
    }
    if (cancelledCount != BulkCanceller.SUSPENDED) {
      controls = controls.withFirmControl(command);
    }
    return cancelledCount;
  }

  private int setCreditLimits(SetCreditLimits command) {
    exposures.setLimits(exposures.getCredit().getLimits().withCommand(command), command.firms());
    return 0;
  }

  private int extendListing(ExtendListing command) {
    Listing listing = command.listing();
    if (listing.isExtensionOf(controls.listing())) {
      controls = controls.withListing(listing);
    }
    if (command.open() && controls.listing().isExtensionOf(listing)) {
      int earlierCount = markets.getMarkets().size();
      int earlierFirmCount = markets.getConfig().firmCount();
      markets.extendConfig(
          listing.firmCount(),
          listing.instruments().stream().filter(added -> added.shard() == shard).toList());
      markets.getMarkets().stream().skip(earlierCount).forEach(auctions::openMarket);
      exposures.addFirms(earlierFirmCount);
    }
    return 0;
  }

  private int importRejections(ImportRejections command) {
    // An open instrument has had its import, and may have executed any other request since.
    command.rejections().stream()
        .filter(
            rejection ->
                rejection.symbol().isEmpty() && !markets.hasMarket(rejection.instrumentId()))
        .forEach(rejections::addRejection);
    return 0;
  }

  private int revokeTokens(RevokeTokens command) {
    revocations.applyCommand(command);
    return 0;
  }

  private int expireSessions(ExpireSessions command) {
    LongHashSet expiredIds = new LongHashSet();
    expiredIds.addAll(command.ownerIds());
    expiredIds.remove(OrderStore.NO_SESSION);
    command.ownerIds().forEach(sessions::removeOwner);
    return bulkCanceller.cancelOrders(
        order -> expiredIds.contains(orders.getSessionId(order)), CancelCause.DISCONNECT);
  }
}
