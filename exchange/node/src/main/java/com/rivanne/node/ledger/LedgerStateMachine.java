package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.CalendarRequest;
import com.rivanne.cluster.ledger.CalendarResponse;
import com.rivanne.cluster.ledger.CreditRequest;
import com.rivanne.cluster.ledger.CreditResponse;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.ScheduleRequest;
import com.rivanne.cluster.ledger.ScheduleResponse;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.cluster.recovery.RecoveryTarget;
import com.rivanne.cluster.schedule.ScheduleChange;
import com.rivanne.cluster.schedule.UpcomingSteps;
import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.settlement.DivergenceException;
import com.rivanne.settlement.EpochStore;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.settlement.LedgerStore;
import com.rivanne.settlement.SettledEpoch;
import com.rivanne.storage.Directory;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Ledger} and its {@link EpochStore} to a Raft replica and to readers. */
final class LedgerStateMachine implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerStateMachine.class);
  // In the connectivity, one shard outweighs all gateways, because settlement needs every shard.
  private static final int SHARD_WEIGHT = 1 << 10;

  private final LedgerContext context;
  private final NetsService netsService;
  private final Replica replica;
  private final LedgerWorkers workers;
  private final ApplyDelay applyDelay;
  private final LedgerStore store;
  private final Ledger ledger;
  private final CredentialService credentials;
  private final CreditCollector credit;
  private @Nullable LedgerLeader leader;
  private boolean suspended;

  /** Restores the state, or creates an empty one if {@code state} is null. Blocks. */
  LedgerStateMachine(
      LedgerContext context,
      NetsService netsService,
      Replica replica,
      Directory retainedFiles,
      @Nullable ByteReader state) {
    this.context = context;
    this.netsService = netsService;
    this.replica = replica;
    workers = new LedgerWorkers(context.loop(), replica, this::resumeApply);
    applyDelay = new ApplyDelay(context.loop(), context.config(), this::resumeApply);
    credit = new CreditCollector(context.loop(), context.links());
    store = new LedgerStore(retainedFiles, context.config(), workers);
    if (state == null) {
      ledger = new Ledger(this::storeEpoch);
    } else {
      ledger = Ledger.readFrom(state, this::storeEpoch);
      store.restoreSnapshot(state);
    }
    credentials =
        new CredentialService(replica, ledger, context.initialCredentials(), context.clusterId());
  }

  CredentialService getCredentials() {
    return credentials;
  }

  @Nullable String describeLateStep() {
    return leader == null ? null : leader.getScheduleRunner().describeLateStep();
  }

  String getZoneRulesVersion() {
    return UpcomingSteps.findZoneRulesVersion(ledger.getTradingSchedule().choice().schedule());
  }

  boolean isNodeSlow() {
    return replica.isNodeSlow();
  }

  long getSettledEpoch() {
    return ledger.getSettledEpoch();
  }

  /** Answers with the settled epoch, after a linearizable read if this replica leads. */
  void readSettledEpoch(long requestId, Consumer<SettledEpochResponse> callback) {
    replica.confirmRead(
        confirmed ->
            callback.accept(
                new SettledEpochResponse(
                    requestId,
                    confirmed && !credentials.isRecovering() && ledger.isReadable(),
                    replica.getLeaderId(),
                    ledger.getSettledEpoch(),
                    ledger.getHash())));
  }

  /** Notes that a reader waits for an epoch that this replica has not settled. */
  void onReaderWaiting() {
    applyDelay.endDelay();
  }

  /** Reads a page on a worker. Calls back on the loop, unless the state machine stops first. */
  void readPage(NetsRequest request, Consumer<LedgerMessage> callback) {
    workers.submitNetsRead(store.prepareRead(request, ledger.getSettledEpoch()), callback);
  }

  /** As {@link #readPage}, for balances. */
  void readBalances(BalancesRequest request, Consumer<LedgerMessage> callback) {
    workers.submitBalancesRead(store.prepareRead(request, ledger.getSettledEpoch()), callback);
  }

  /** Answers with the calendar. The operator repeats a command until the calendar shows it. */
  void readCalendar(CalendarRequest request, Consumer<LedgerMessage> callback) {
    if (request.command() != null
        && !ledger.isRebuilding()
        && ledger.isApplicable(request.command())) {
      replica.proposeEntry(new LedgerEntry.ChangeDay(request.command()).toPayload());
    }
    readSettledEpoch(
        request.requestId(),
        head -> callback.accept(new CalendarResponse(head, ledger.getCalendarWithPendingClose())));
  }

  /** Answers with the schedule. The operator repeats a change until the answer shows it. */
  void readSchedule(ScheduleRequest request, Consumer<LedgerMessage> callback) {
    ScheduleChange change = request.change();
    if (change != null && leader != null && ledger.getTradingSchedule().isApplicable(change)) {
      long timeUs = context.clock().getStampTimeUs(context.loop());
      replica.proposeEntry(
          new LedgerEntry.ChangeSchedule(change, TimeUnit.MICROSECONDS.toMillis(timeUs))
              .toPayload());
    }
    if (leader != null) {
      leader.getScheduleRunner().confirmReopening(request.confirmedRevision());
    }
    replica.confirmRead(
        confirmed -> {
          ScheduleRunner runner = leader == null ? null : leader.getScheduleRunner();
          callback.accept(
              new ScheduleResponse(
                  request.requestId(),
                  confirmed,
                  ledger.getTradingSchedule(),
                  runner != null && runner.isInEffect(),
                  runner != null && runner.isReadyToReopen(request.confirmedRevision()),
                  UpcomingSteps.computeSteps(
                      ledger.getTradingSchedule().choice().schedule(),
                      Instant.EPOCH.plus(context.loop().getWallTimeUs(), ChronoUnit.MICROS))));
        });
  }

  /** Answers with the firms' exposures, which only the leader has. */
  void readCredit(CreditRequest request, Consumer<LedgerMessage> callback) {
    if (leader == null) {
      callback.accept(CreditResponse.createRefusal(request, "not the leader"));
    } else {
      credit.readExposures(request, callback);
    }
  }

  /** Answers only if this replica leads and commits the swap. */
  void proposeSwap(CheckpointRequest request, Consumer<Checkpoint> callback) {
    if (leader != null && ledger.getClusterVersion() >= ClusterVersions.V6) {
      leader.getCheckpoints().proposeSwap(request, callback);
    }
  }

  @Override
  public void onStart() {
    store.start();
    netsService.startServing(this);
    onLeadershipChange();
  }

  @Override
  public boolean applyEntry(long index, long term, ByteReader payload) {
    LedgerEntry entry = LedgerEntry.readFrom(payload);
    boolean isProposer = leader != null && leader.getTerm() == term;
    suspended = store.isWriteQueueFull() || !prepareEntry(term, entry);
    if (suspended) {
      return false;
    }
    long previousEpoch = ledger.getSettledEpoch();
    boolean wasRebuilding = ledger.isRebuilding();
    String violation = ledger.applyEntry(term, entry);
    if (!isProposer) {
      ledger.checkStagedChunks();
    }
    if (violation != null) {
      // Only the proposer is at fault. It stops, and the next leader nets the epoch again.
      if (isProposer) {
        throw new DivergenceException(violation);
      }
      LOGGER.error("Ledger entry {} of term {}: {}", index, term, violation);
    }
    if (leader != null) {
      leader.onEntryApplied(index);
    }
    if (ledger.getSettledEpoch() > previousEpoch) {
      store.applyCalendar(ledger.getCalendar());
      applyDelay.onEpochSettled();
      netsService.onEpochSettled();
      if (leader != null && leader.getTerm() == term) {
        leader.onEpochSettled();
      }
    }
    if (wasRebuilding != ledger.isRebuilding()) {
      onLeadershipChange();
    }
    return true;
  }

  @Override
  public void onLeadershipChange() {
    applyDelay.endDelay();
    if (replica.isLeader() && ledger.isRebuilding()) {
      LOGGER.warn("Settlement waits for 'rivanne recover' after epoch {}", getSettledEpoch());
    }
    boolean canSettle = replica.isLeader() && !ledger.isRebuilding();
    if (leader != null && (!canSettle || replica.getTerm() != leader.getTerm())) {
      stopLeader();
      resumeApply();
    }
    if (leader == null && canSettle) {
      leader =
          new LedgerLeader(
              context, replica, ledger, credit, credentials::isRecovering, this::resumeApply);
      leader.startLeading();
    }
  }

  @Override
  public int getClusterVersion() {
    return ledger.getClusterVersion();
  }

  @Override
  public byte[] createVersionEntry(int version) {
    return new LedgerEntry.RaiseVersion(version).toPayload();
  }

  @Override
  public long getStateDigest() {
    return ledger.getDigest();
  }

  @Override
  public CapturedSnapshot captureSnapshot() {
    Consumer<ByteWriter> ledgerSnapshot = ledger.captureSnapshot();
    LedgerStore.Capture storeSnapshot = store.captureSnapshot();
    return state -> {
      ledgerSnapshot.accept(state);
      return new CapturedSnapshot.Files(
          storeSnapshot.encoder().apply(state), storeSnapshot.obsoleteFileNames());
    };
  }

  @Override
  public int getConnectivity() {
    return context.links().getReachableShardCount() * SHARD_WEIGHT
        + Math.min(context.gateways().countConnectedGateways(), SHARD_WEIGHT - 1);
  }

  @Override
  public boolean needsSnapshot() {
    return store.hasObsoleteFiles();
  }

  @Override
  public long getCutNumber() {
    return ledger.getSettledEpoch();
  }

  @Override
  public byte[] encodePosition() {
    return ledger.getPosition().encode();
  }

  @Override
  public List<byte[]> createDataLossEntries(byte[] encodedTarget, long recoveryRound) {
    RecoveryTarget target = RecoveryTarget.decode(encodedTarget);
    // The closure comes last, because reads wait for it.
    return List.of(
        new LedgerEntry.Rebuild(target.settledEpoch(), target.maxSettledEpoch()).toPayload(),
        credentials.createClosureEntry(recoveryRound));
  }

  @Override
  public boolean needsOperatorEntries() {
    return ledger.isRebuilding();
  }

  @Override
  public void onStop() {
    suspended = false;
    applyDelay.endDelay();
    workers.stop();
    stopLeader();
    netsService.stopServing();
  }

  @Override
  public void closeFiles() {
    store.closeFiles();
  }

  /** Returns whether {@code entry} can be applied now. If not, {@link #resumeApply} follows. */
  private boolean prepareEntry(long term, LedgerEntry entry) {
    if (leader != null && leader.getTerm() == term) {
      return !(entry instanceof LedgerEntry.Close close) || leader.offerCheck(close);
    }
    return netsService.hasWaitingReader() || !applyDelay.delayEntry(entry);
  }

  private void stopLeader() {
    if (leader != null) {
      leader.stopLeading();
      leader = null;
    }
  }

  private void storeEpoch(SettledEpoch epoch) {
    store.applyCalendar(ledger.getCalendar());
    store.appendEpoch(epoch);
  }

  private void resumeApply() {
    if (suspended) {
      replica.resumeApply();
    }
  }
}
