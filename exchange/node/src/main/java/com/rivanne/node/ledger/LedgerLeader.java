package com.rivanne.node.ledger;

import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.node.checkpoint.CheckpointProposer;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.DivergenceException;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.RowCheck;
import com.rivanne.settlement.SealQuorum;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.EventLoop;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives settlement during one term as the ledger's leader: announces cuts, collects deltas and
 * proposes epochs. Owned by the ledger's event loop.
 */
final class LedgerLeader implements SettlementLink.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerLeader.class);
  // A day closes 101 epochs after its command. Steps of this size get there in 2 s and not 10 s.
  private static final int CLOSING_STEP_EPOCHS = 5;

  private final EventLoop loop;
  private final SettlementLinks links;
  private final Replica replica;
  private final Ledger ledger;
  private final long term;
  private final EpochProposer proposer;
  private final DeltaCollector collector;
  private final ScheduleRunner scheduleRunner;
  private final CreditCollector credit;
  private final CheckpointProposer checkpoints;
  private final DeferredTask advanceTask;
  private final Runnable resumeApply;
  private long cutEpoch;
  private long nextCutAtNs;
  private boolean checkingRollback;
  private boolean stopped;

  /** Every entry of earlier terms must have been applied to {@code ledger}. */
  LedgerLeader(
      LedgerContext context,
      Replica replica,
      Ledger ledger,
      CreditCollector credit,
      BooleanSupplier isRecovering,
      Runnable resumeApply) {
    this.resumeApply = resumeApply;
    this.loop = context.loop();
    this.links = context.links();
    this.replica = replica;
    this.ledger = ledger;
    term = replica.getTerm();
    proposer = new EpochProposer(replica, ledger.getSettledEpoch());
    collector = new DeltaCollector(context, ledger, proposer, this::onBuildProgress);
    scheduleRunner = new ScheduleRunner(context, replica, ledger, isRecovering);
    this.credit = credit;
    checkpoints =
        new CheckpointProposer(
            loop,
            replica,
            ledger.getCheckpoints(),
            request -> new LedgerEntry.SwapCheckpoint(request).toPayload());
    advanceTask = new DeferredTask(loop, this::advanceSettlement);
    cutEpoch = ledger.getSettledEpoch();
  }

  long getTerm() {
    return term;
  }

  ScheduleRunner getScheduleRunner() {
    return scheduleRunner;
  }

  CheckpointProposer getCheckpoints() {
    return checkpoints;
  }

  void startLeading() {
    LOGGER.info("Leading the ledger in term {} after epoch {}", term, ledger.getSettledEpoch());
    credit.startCounting(term);
    links.attachListener(this);
    nextCutAtNs = loop.getTimeNs();
    announceCut();
  }

  void stopLeading() {
    stopped = true;
    proposer.stopProposing();
    credit.stopCounting();
    links.detachListener();
  }

  /**
   * Gives the ledger the check of the chunks that {@code close} follows, so that it need not check
   * them on the loop. Returns false while that check runs, and calls {@code resumeApply}
   * afterwards.
   */
  boolean offerCheck(LedgerEntry.Close close) {
    EpochBuild build = collector.findBuild(close.epoch());
    RowCheck check = build == null ? null : build.findCheck();
    if (check != null) {
      ledger.offerCheck(check);
    }
    return build == null || check != null;
  }

  void onEntryApplied(long index) {
    proposer.releaseProposals(index);
    scheduleRunner.onEntryApplied(index);
    checkpoints.answerSwaps(index);
    advanceTask.requestRun();
  }

  void onEpochSettled() {
    collector.discardThrough(ledger.getSettledEpoch());
  }

  @Override
  public void onLinkOpen(SettlementLink link) {
    sendCut(link);
  }

  @Override
  public void onSealReport(SettlementLink link, int shard) {
    if (shard >= links.getShardCount()) {
      throw new MalformedDataException("seal report of unknown shard " + shard);
    }
    SealQuorum quorum = links.collectReports(shard);
    if (quorum.hasSettledAfter(ledger.getSettledEpoch())) {
      checkRollback(shard);
      return;
    }
    collector.addReports(shard, quorum);
    collector.addSingleReport(shard, link);
    // Shards that sealed at their own pace are ahead; the numbering continues from the highest.
    cutEpoch = Math.max(cutEpoch, collector.getSealedEpoch(shard));
    advanceTask.requestRun();
  }

  /**
   * The shard has seen no recovered ledger. If every replica follows this leader, the recovery has
   * stopped and the original disks have returned. A mere majority may be a replaced one that still
   * runs.
   */
  @Override
  public void onCutRefusal(long minLedgerTerm) {
    replica.advanceTerm(minLedgerTerm);
  }

  @Override
  public void onDeltaRows(SettlementLink link, int shard, long epoch, byte[] rows) {
    collector.addDelta(link, shard, epoch, rows);
    advanceTask.requestRun();
  }

  @Override
  public void onExposureReport(int shard, ExposureReport report) {
    credit.addReport(shard, report);
  }

  private void announceCut() {
    if (stopped) {
      return;
    }
    // The cut stays within the shards' window. If it kept rising during an outage, the shards would
    // afterwards seal empty epochs as fast as the ledger settles, and would go on refusing orders.
    cutEpoch = Math.min(getNextCutEpoch(), ledger.getSettledEpoch() + ShardEpochs.MAX_LAG_EPOCHS);
    credit.advanceCount();
    for (SettlementLink link : links.getAllLinks()) {
      sendCut(link);
    }
    advanceTask.requestRun();
    scheduleRunner.proposeDueEntry();
    // An absolute deadline keeps timer delays from accumulating. Periods that passed are skipped.
    long nowNs = loop.getTimeNs();
    long missedCutCount = Math.max(0, nowNs - nextCutAtNs) / ShardEpochs.EPOCH_DURATION_NS;
    nextCutAtNs += (missedCutCount + 1) * ShardEpochs.EPOCH_DURATION_NS;
    loop.schedule(nextCutAtNs - nowNs, this::announceCut);
  }

  private void sendCut(SettlementLink link) {
    link.sendMessage(
        new Cut(
            cutEpoch,
            ledger.getSettledEpoch(),
            replica.isDiskSpaceLow(),
            ledger.getCalendar().schedule(),
            term,
            scheduleRunner.getVenueState(),
            credit.getOpenCounts()));
  }

  /**
   * Steps are large only while settlement keeps up, so that they cannot fill the shards' windows.
   */
  private long getNextCutEpoch() {
    int stepEpochs =
        cutEpoch - ledger.getSettledEpoch() <= CLOSING_STEP_EPOCHS ? CLOSING_STEP_EPOCHS : 1;
    return Math.clamp(
        ledger.getCalendar().schedule().closeEpoch(), cutEpoch + 1, cutEpoch + stepEpochs);
  }

  private void onBuildProgress() {
    if (!stopped) {
      proposer.proposeEntries();
      resumeApply.run();
    }
  }

  private void advanceSettlement() {
    if (!stopped) {
      collector.requestDeltas();
      collector.closeCompleteEpochs();
      proposer.proposeEntries();
    }
  }

  /** Either a later leader has settled the reported epoch, or the ledger has lost it. */
  private void checkRollback(int shard) {
    if (checkingRollback) {
      return;
    }
    checkingRollback = true;
    replica.confirmRead(
        confirmed -> {
          checkingRollback = false;
          if (confirmed && !stopped && replica.getTerm() == term) {
            throw new DivergenceException(
                "the ledger has lost committed state: shard %d saw an epoch after %d settle"
                    .formatted(shard, ledger.getSettledEpoch()));
          }
        });
  }
}
