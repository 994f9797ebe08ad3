package com.rivanne.matching;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.shard.CheckpointTable;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.history.TransactTimes;
import com.rivanne.matching.auction.Auctions;
import com.rivanne.matching.auction.OrderRefusal;
import com.rivanne.matching.credit.ShardCredit;
import com.rivanne.matching.entry.StreamAliases;
import com.rivanne.settlement.ShardEpochs;
import java.util.Objects;

/**
 * Creates and connects the parts of a shard's replicated state, and holds the rules in force. Each
 * part with state has a section in {@link ShardSnapshotCodec}. Owned by the shard's event loop.
 */
final class ShardComponents {
  final ShardHistory history;
  final ShardEpochs epochs;
  final Markets markets;
  final StreamTable streams;
  final StreamAliases aliases = new StreamAliases();
  final RevocationTable revocations = new RevocationTable();
  final CheckpointTable checkpoints =
      new CheckpointTable(revocations.getRevokedOwners(), () -> getRules().hasVersion4Rules());
  final ReferenceRejections referenceRejections = new ReferenceRejections();
  final UnconfirmedRequests unconfirmedRequests = new UnconfirmedRequests();
  final UnnumberedRequests unnumberedRequests = new UnnumberedRequests();
  final OrderQueries queries;
  final MatchingEngine engine;
  final Auctions auctions;
  final CommandProcessor commands;
  final TradingDays days;
  final ShardClock clock;
  final FillLocator fillLocator;
  final ShardDigest digest = new ShardDigest();
  private ShardRules rules = ShardRules.INITIAL;

  ShardComponents(ShardHistory history, ShardEpochs epochs, long hashSeed) {
    this.history = history;
    this.epochs = epochs;
    markets = new Markets(hashSeed);
    streams = new StreamTable(hashSeed, () -> markets.getConfig().limits().maxStreams());
    queries = new OrderQueries(markets, history);
    engine = new MatchingEngine(markets, history, epochs, queries);
    auctions = engine.getAuctions();
    commands =
        new CommandProcessor(history, epochs, markets, engine, revocations, referenceRejections);
    days = new TradingDays(epochs, history, engine.getBulkCanceller(), this::closeMarkets);
    clock = new ShardClock(history, days);
    fillLocator = new FillLocator(markets, history);
  }

  ShardRules getRules() {
    return rules;
  }

  /** Switches every part to the rules of {@code clusterVersion}, which must not fall. */
  void setClusterVersion(int clusterVersion) {
    rules = ShardRules.forVersion(clusterVersion);
    if (rules.hasGracePeriodPerOrder()) {
      commands.getSessions().enablePeriodPerOrder();
    }
    engine.setRules(rules);
    if (rules.hasVersion4Rules()) {
      history.enableVersion4();
    }
    if (!rules.hasLegacyAdmission()) {
      history.enableVersion5();
    }
    if (rules.hasVersion6Rules()) {
      history.enableVersion6();
      auctions.enableVersion6(days::getSchedule);
      days.enableVersion6();
      commands.getChanges().enableVersion6();
    }
  }

  /**
   * Applies the entry after which {@code clusterVersion} holds, unless a higher one does. Returns
   * false to suspend the entry.
   */
  boolean raiseVersion(int clusterVersion) {
    ShardRules previousRules = rules;
    if (!previousRules.hasVersion2State()) {
      commands.getBands().clearLastPrices();
    }
    if (!previousRules.hasVersion6Rules()
        && ShardRules.forVersion(clusterVersion).hasVersion6Rules()
        && !auctions.rebuildLegacyPrices(findUpgradeDay(), commands.getChanges().getRecords())) {
      return false;
    }
    setClusterVersion(Math.max(clusterVersion, previousRules.clusterVersion()));

    if (rules.hasVersion2State()) {
      history.enableVersion2();
    }
    if (!previousRules.hasVersion6Rules() && rules.hasVersion6Rules()) {
      history.getDays().recordUpgrade();
    }
    if (previousRules.hasLegacyAdmission()
        && !rules.hasLegacyAdmission()
        && history.getLastSequence() > 0) {
      TransactTimes transactTimes = history.getDays().getTransactTimes();
      transactTimes.startAfterUpgrade(days.getOpenDay(), history.getTimeUs());
      engine.getExposures().startAfterUpgrade(epochs.getOpenEpoch());
    }
    return true;
  }

  /**
   * Returns the day on which cluster version 5 starts or has started, or 0 if no event precedes it.
   */
  private int findUpgradeDay() {
    return rules.hasLegacyAdmission() && history.getLastSequence() > 0
        ? days.getOpenDay()
        : history.getDays().getTransactTimes().getUpgradeDay();
  }

  /** Applies a seal, and ends the auctions that are due. Returns false to suspend the entry. */
  boolean applySeal(
      long throughEpoch, long settledEpoch, DaySchedule announced, OrderRefusal refusal) {
    // A repeated seal can advance the window further, which would split an uncross.
    if (!auctions.isUncrossing()) {
      if (epochs.isWindowFull()) {
        auctions.advanceClock();
      }
      if (!days.applySeal(throughEpoch, settledEpoch, announced)) {
        return false;
      }
    }
    return !rules.hasAuctions() || auctions.endDueAuctions(days.getSchedule(), refusal);
  }

  /** Returns false to suspend the entry. */
  boolean applyVenueState(VenueState announced) {
    VenueState next = auctions.getVenueState().applyAnnouncement(announced);
    if (!auctions.applyVenueState(next)) {
      return false;
    }
    commands.getChanges().setDeferred(next.stage() == VenueState.Stage.CLOSED);
    return true;
  }

  void restoreVenueState(ByteReader reader) {
    auctions.restoreVenueState(reader);
    commands.getChanges().setDeferred(auctions.getVenueState().stage() == VenueState.Stage.CLOSED);
  }

  void applyCreditCount(CreditCount count) {
    ShardCredit credit = engine.getExposures().getCredit();
    credit.applyCount(count, days.getOpenDay());
    digest.addTotal(Objects.requireNonNull(credit.getReport()).digest());
  }

  private void closeMarkets(int day) {
    if (rules.hasAuctions()) {
      auctions.closeDay(day);
      commands.getChanges().startDay(day + 1);
    }
    engine.getExposures().startDay();
    unconfirmedRequests.endDay();
  }
}
