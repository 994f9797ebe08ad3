package com.rivanne.node.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.EpochsArchived;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsReader;
import com.rivanne.codec.ByteReader;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Completes a shard's splits during one leader's tenure: reads the positions from any ledger
 * replica, and proposes the transfers. All that it needs is in the shard's state, so the next
 * leader starts again from there. Owned by the shard's event loop.
 */
public final class SplitBooker {
  private static final long INITIAL_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(64);
  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);
  // Bounds the memory of a scan, and the size of the proposals that follow it.
  private static final int MAX_SPLITS_PER_SCAN = 16;

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final LongSupplier stampClock;
  private final Replica replica;
  private final ShardState state;
  private final long term;
  private @Nullable BalanceScan scan;
  private long proposedIndex;
  private long timeoutNs = INITIAL_TIMEOUT_NS;
  private long nextScanTimeNs;
  private int replicaIndex;

  public SplitBooker(
      EventLoop loop,
      ClusterConfig cluster,
      LongSupplier stampClock,
      Replica replica,
      ShardState state) {
    this.loop = loop;
    this.cluster = cluster;
    this.stampClock = stampClock;
    this.replica = replica;
    this.state = state;
    term = replica.getTerm();
    nextScanTimeNs = loop.getTimeNs();
    replicaIndex = replica.getGroupId();
  }

  /** Seals arrive with each epoch while the ledger has a leader, so this also paces the retries. */
  void onEntryApplied(long index) {
    List<ChangeRecord> dueSplits = state.getCommands().getChanges().getDueSplits();
    if (dueSplits.isEmpty() || index < proposedIndex) {
      return;
    }
    if (scan != null && loop.getTimeNs() - scan.progressTimeNs > timeoutNs) {
      timeoutNs = Math.min(2 * timeoutNs, MAX_TIMEOUT_NS);
      stop();
    }
    if (scan == null
        && loop.getTimeNs() - nextScanTimeNs >= 0
        && !state.getEpochs().isWindowFull()) {
      startScan(dueSplits);
    }
  }

  /** Ends the running scan. The next one asks another replica. */
  void stop() {
    BalanceScan stopped = scan;
    if (stopped != null) {
      scan = null;
      replicaIndex++;
      nextScanTimeNs = loop.getTimeNs() + RETRY_DELAY_NS;
      stopped.connection.close();
    }
  }

  private void startScan(List<ChangeRecord> dueSplits) {
    List<ChangeRecord> settledSplits =
        dueSplits.stream()
            .filter(split -> split.epoch() <= state.getEpochs().getSettledEpoch())
            .limit(MAX_SPLITS_PER_SCAN)
            .toList();
    if (!settledSplits.isEmpty()) {
      scan = new BalanceScan(settledSplits);
    }
  }

  private void proposeBooking(SplitTransfers transfers) {
    byte[] entry = ShardEntries.encodeCommand(ShardEntries.ANY_REVISION, transfers.createCommand());
    if (replica.getTerm() == term) {
      long index = replica.proposeEntry(ShardEntries.addTime(entry, stampClock.getAsLong()));
      proposedIndex = Math.max(proposedIndex, index);
    }
  }

  /**
   * Reads all balances from one replica. Any epoch from that of a split on has its positions, until
   * it is booked; the shard then ignores the result.
   */
  private final class BalanceScan implements ConnectionHandler {
    private final Map<Integer, SplitTransfers> transfersByInstrument = new TreeMap<>();
    private final int firmCount = state.getCommands().getListing().firmCount();
    private final Connection connection;
    private long epoch;
    private int nextFirm = 1;
    private long progressTimeNs = loop.getTimeNs();

    BalanceScan(List<ChangeRecord> splits) {
      for (ChangeRecord split : splits) {
        transfersByInstrument.put(split.instrumentId(), new SplitTransfers(split));
        epoch = Math.max(epoch, split.epoch());
      }
      List<Integer> nodeIds = cluster.getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID);
      int nodeId = nodeIds.get(Math.floorMod(replicaIndex, nodeIds.size()));
      connection =
          loop.connect(
              cluster.getEndpoint(nodeId, ClusterConfig.LEDGER_GROUP_ID, ServiceId.LEDGER), this);
    }

    @Override
    public void onOpen(Connection opened) {
      requestPage();
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      if (!equals(scan)) {
        return;
      }
      LedgerMessage response = LedgerMessage.readFrom(frame);
      if (response instanceof EpochsArchived archived) {
        epoch = archived.archivedEpoch();
        requestPage();
      } else if (response instanceof BalancesPage page && page.nextFirm() > nextFirm) {
        addPage(page);
      } else {
        // This replica has not settled the epoch.
        stop();
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      if (equals(scan)) {
        stop();
      }
    }

    private void addPage(BalancesPage page) {
      NetsReader rows = new NetsReader().wrap(page.rows());
      while (rows.nextFirm()) {
        while (rows.nextRow()) {
          SplitTransfers transfers = transfersByInstrument.get(rows.getAsset());
          if (transfers != null) {
            transfers.addPosition(rows.getFirm(), rows.getChange());
          }
        }
      }
      nextFirm = page.nextFirm();
      progressTimeNs = loop.getTimeNs();
      if (nextFirm <= firmCount) {
        requestPage();
      } else {
        stop();
        timeoutNs = INITIAL_TIMEOUT_NS;
        transfersByInstrument.values().forEach(SplitBooker.this::proposeBooking);
      }
    }

    private void requestPage() {
      if (equals(scan)) {
        new BalancesRequest(0, epoch, nextFirm, firmCount).send(connection);
      }
    }
  }
}
