package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.cluster.recovery.SettlementPosition;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.replication.CapturedSnapshot;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.settlement.DivergenceException;
import com.rivanne.settlement.EpochStore;
import com.rivanne.settlement.Ledger;
import com.rivanne.settlement.LedgerEntry;
import com.rivanne.storage.Directory;
import com.rivanne.storage.RetainedFile;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects a {@link Ledger} and its {@link EpochStore} to a Raft replica and to readers. */
final class LedgerStateMachine implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(LedgerStateMachine.class);
  private static final int READ_WORKER_COUNT = 4;

  private final LedgerContext context;
  private final NetsService netsService;
  private final Replica replica;
  private final EpochStore store;
  private final Ledger ledger;
  private final Deque<Executor> readWorkers = new ArrayDeque<>();
  private @Nullable LedgerLeader leader;
  private boolean suspended;
  private boolean stopped;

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
    store = new EpochStore(retainedFiles, context.config(), this::submitWrite);
    if (state == null) {
      ledger = new Ledger(store::appendEpoch);
    } else {
      ledger = Ledger.readFrom(state, store::appendEpoch);
      store.restoreSnapshot(state);
    }
    for (int index = 0; index < READ_WORKER_COUNT; index++) {
      readWorkers.add(replica.createWorker("nets-reader-" + index, WorkerKind.FOREGROUND));
    }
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
                    confirmed,
                    replica.getLeaderId(),
                    ledger.getSettledEpoch(),
                    ledger.getHash())));
  }

  /** Reads a page on a worker. Calls back on the loop, unless the state machine stops first. */
  void readPage(NetsRequest request, Consumer<NetsPage> callback) {
    Supplier<NetsPage> read = store.prepareRead(request, ledger.getSettledEpoch());
    Executor worker = readWorkers.remove();
    readWorkers.add(worker);
    worker.execute(
        () -> {
          NetsPage page = read.get();
          runOnLoop(() -> callback.accept(page));
        });
  }

  @Override
  public void onStart() {
    netsService.startServing(this);
    onLeadershipChange();
  }

  @Override
  public boolean apply(long index, long term, byte[] payload) {
    suspended = store.isWriteQueueFull();
    if (suspended) {
      return false;
    }
    long previousEpoch = ledger.getSettledEpoch();
    String violation = ledger.applyEntry(term, LedgerEntry.fromPayload(payload));
    if (violation != null) {
      // Only the proposer is at fault. It stops, and the next leader nets the epoch again.
      if (leader != null && leader.getTerm() == term) {
        throw new DivergenceException(violation);
      }
      LOGGER.error("Ledger entry {} of term {}: {}", index, term, violation);
    }
    if (ledger.getSettledEpoch() > previousEpoch) {
      netsService.onEpochSettled();
      if (leader != null && leader.getTerm() == term) {
        leader.onEpochSettled();
      }
    }
    return true;
  }

  @Override
  public void onLeadershipChange() {
    if (leader != null && (!replica.isLeader() || replica.getTerm() != leader.getTerm())) {
      stopLeader();
    }
    if (leader == null && replica.isLeader()) {
      leader = new LedgerLeader(context, replica, ledger);
      leader.startLeading();
    }
  }

  @Override
  public CapturedSnapshot captureSnapshot() {
    Consumer<ByteWriter> ledgerSnapshot = ledger.captureSnapshot();
    Function<ByteWriter, List<RetainedFile>> storeSnapshot = store.captureSnapshot();
    return state -> {
      ledgerSnapshot.accept(state);
      return new CapturedSnapshot.Files(storeSnapshot.apply(state), List.of());
    };
  }

  @Override
  public SettlementPosition getSettlementPosition() {
    return ledger.getPosition();
  }

  @Override
  public void onStop() {
    stopped = true;
    stopLeader();
    netsService.stopServing();
  }

  @Override
  public void closeFiles() {
    store.closeFiles();
  }

  private void stopLeader() {
    if (leader != null) {
      leader.stopLeading();
      leader = null;
    }
  }

  private void submitWrite(Runnable write, Runnable onWritten) {
    replica
        .getWriter()
        .execute(
            () -> {
              write.run();
              runOnLoop(() -> finishWrite(onWritten));
            });
  }

  private void finishWrite(Runnable onWritten) {
    onWritten.run();
    if (suspended) {
      replica.resumeApply();
    }
  }

  private void runOnLoop(Runnable task) {
    context
        .loop()
        .execute(
            () -> {
              if (!stopped) {
                task.run();
              }
            });
  }
}
