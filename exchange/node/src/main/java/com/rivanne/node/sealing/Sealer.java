package com.rivanne.node.sealing;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.ClusterView;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.codec.ByteReader;
import com.rivanne.node.sealing.SettlementMessage.Cut;
import com.rivanne.node.sealing.SettlementMessage.CutRefusal;
import com.rivanne.node.sealing.SettlementMessage.DeltaRequest;
import com.rivanne.node.sealing.SettlementMessage.ExposurePart;
import com.rivanne.node.sealing.SettlementMessage.ExposureRequest;
import com.rivanne.node.sealing.SettlementMessage.LoopStatus;
import com.rivanne.node.sealing.SettlementMessage.Probe;
import com.rivanne.node.sealing.SettlementMessage.RelayedReport;
import com.rivanne.node.sealing.SettlementMessage.SealReport;
import com.rivanne.node.sealing.SettlementMessage.ShardDeparture;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.replication.Replica;
import com.rivanne.settlement.DeltaLease;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Seals the epochs of the shards on one event loop, and exports their deltas to the ledger. Serves
 * {@link ServiceId#SETTLEMENT} on that loop, which owns it.
 *
 * <p>Only leaders propose seals, but every replica reports them and serves deltas. All of that is
 * read from applied state, so nothing uncommitted leaves a shard.
 */
public final class Sealer {
  private static final long TIMER_PERIOD_NS = ShardEpochs.EPOCH_DURATION_NS / 2;
  private static final long UNREACHABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final ClusterView cluster;
  private final CutRelay relay;
  private final DeltaExporter exporter;
  private final List<Integer> ledgerNodeIds;
  private final Map<Integer, HostedShard> shards = new TreeMap<>();
  private final List<LedgerSession> subscribers = new ArrayList<>();
  private boolean ledgerSpaceLow;
  private @Nullable Cut lastCut;
  private long lastCutTimeNs;
  private long highestLedgerTerm;

  public Sealer(Host host, int loopIndex, ClusterView cluster, NodeConfig node) {
    loop = host.getEventLoops().get(loopIndex);
    this.cluster = cluster;
    relay = new CutRelay(loop, () -> listPeers(node, loopIndex), new RelayListener());
    // A pooled worker would wait behind snapshots, or delay the reads that orders wait for.
    exporter =
        new DeltaExporter(loop, host.createWorker("netting-" + loopIndex, WorkerKind.DEDICATED));
    ledgerNodeIds = cluster.getConfig().getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID);
    host.listen(loopIndex, ServiceId.SETTLEMENT, this::acceptConnection);
    loop.scheduleRepeating(TIMER_PERIOD_NS, this::onTimer);
  }

  /** Returns whether the last cut said that the ledger is running out of disk space. */
  public boolean isLedgerSpaceLow() {
    return ledgerSpaceLow;
  }

  /** Returns whether the ledger's leader reaches this loop, and so receives its seal reports. */
  public boolean isConnectedToLedger() {
    return !subscribers.isEmpty() && relay.hasRecentDirectCut();
  }

  /** Returns whether this loop has shards, and has had no cut directly from the ledger for 5 s. */
  public boolean isLedgerUnreachable() {
    return !shards.isEmpty() && relay.getDirectCutAgeNs() > UNREACHABLE_TIMEOUT_NS;
  }

  public void addShard(SealableShard shard) {
    SealPacer pacer = new SealPacer(shard, loop);
    shards.put(shard.getReplica().getGroupId(), new HostedShard(shard, pacer));
    // A leader that has moved here may have missed this cut.
    if (lastCut != null) {
      pacer.recordCut(lastCut, lastCutTimeNs);
    }
    onShardChange(shard);
  }

  public void removeShard(SealableShard shard) {
    int shardNumber = shard.getReplica().getGroupId();
    shards.remove(shardNumber);
    subscribers.forEach(subscriber -> subscriber.reportDeparture(shardNumber));
  }

  /** Reports that {@code shard} has applied a credit count. Its leader sends the answer unasked. */
  public void onCreditCount(SealableShard shard) {
    ExposureReport report = shard.getExposureReport();
    if (report != null && shard.getReplica().isLeader()) {
      int shardNumber = shard.getReplica().getGroupId();
      subscribers.forEach(
          subscriber -> ExposurePart.sendReport(shardNumber, report, subscriber.connection));
    }
  }

  /** Reports that {@code shard} has applied a seal or that its leadership has changed. */
  public void onShardChange(SealableShard shard) {
    HostedShard hosted = shards.get(shard.getReplica().getGroupId());
    if (hosted != null) {
      subscribers.forEach(subscriber -> subscriber.reportSeals(hosted));
      hosted.pacer().proposeSealIfDue();
    }
  }

  /** During a move, a voter need not be in the configured placement. */
  private List<Endpoint.Service> listPeers(NodeConfig node, int loopIndex) {
    ClusterConfig config = cluster.getConfig();
    Set<Integer> peerIds = new HashSet<>();
    config.getPeers(node.id()).forEach(peer -> peerIds.add(peer.id()));
    shards.values().forEach(hosted -> peerIds.addAll(hosted.shard().getReplica().getVoterIds()));
    return config.getNodes(Role.MATCHING).stream()
        .filter(peer -> peer.id() != node.id() && peerIds.contains(peer.id()))
        .map(
            peer -> peer.listEndpoints(ServiceId.SETTLEMENT).get(loopIndex % peer.eventLoopCount()))
        .toList();
  }

  private ConnectionHandler acceptConnection(Connection connection) {
    return ledgerNodeIds.contains(connection.getPeerNodeId())
        ? new LedgerSession(connection)
        : relay.addSubscriber(connection);
  }

  private void onCut(Cut cut) {
    ledgerSpaceLow = cut.ledgerSpaceLow();
    lastCut = cut;
    highestLedgerTerm = Math.max(highestLedgerTerm, cut.ledgerTerm());
    lastCutTimeNs = loop.getTimeNs();
    shards.values().forEach(hosted -> hosted.pacer().onCut(cut));
  }

  private void onTimer() {
    relay.onTimer();
    shards.values().forEach(hosted -> hosted.pacer().proposeSealIfDue());
  }

  private record HostedShard(SealableShard shard, SealPacer pacer) {
    ShardStatus getStatus() {
      Replica replica = shard.getReplica();
      return new ShardStatus(
          replica.getGroupId(),
          shard.getEpochs().getSealedEpoch(),
          replica.getVoterIds(),
          shard.getVenueState(),
          shard.hasEndingAuctions(),
          shard.hasOverdueAuctions(),
          shard.hasCreditLimits());
    }

    /** Returns the seals from {@code firstEpoch}, or from the settled epoch if that is later. */
    SealReport createReport(long firstEpoch) {
      ShardEpochs epochs = shard.getEpochs();
      long settledEpoch = epochs.getSettledEpoch();
      return new SealReport(
          getStatus(), settledEpoch, epochs.getHistoryFrom(Math.max(firstEpoch, settledEpoch)));
    }
  }

  private final class RelayListener implements CutRelay.Listener {
    @Override
    public void onCut(Cut cut) {
      Sealer.this.onCut(cut);
    }

    @Override
    public List<SealReport> createReports(int peerId) {
      return shards.values().stream()
          .filter(hosted -> hosted.shard().getReplica().getVoterIds().contains(peerId))
          .map(hosted -> hosted.createReport(0))
          .toList();
    }

    @Override
    public void onPeerReport(int peerId, SealReport report) {
      if (cluster.getConfig().findNode(peerId).map(NodeConfig::role).orElse(null)
          == Role.MATCHING) {
        var relayed = new RelayedReport(peerId, report);
        subscribers.forEach(subscriber -> relayed.send(subscriber.connection));
      }
    }
  }

  /** A connection from a ledger node, which carries only probes unless that node leads. */
  private final class LedgerSession implements ConnectionHandler {
    private final Connection connection;
    private final Map<Integer, Long> reportedEpochs = new HashMap<>();

    LedgerSession(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      SettlementMessage message = SettlementMessage.readFrom(frame);
      switch (message) {
        case Cut cut -> handleCut(cut);
        case Probe _ -> sendStatus();
        case DeltaRequest request -> handleDeltaRequest(request);
        case ExposureRequest request -> handleExposureRequest(request);
        default -> throw message.createUnexpectedException();
      }
    }

    @Override
    public void onClose(Connection closed, String reason) {
      subscribers.remove(this);
    }

    private void sendStatus() {
      new LoopStatus(shards.values().stream().map(HostedShard::getStatus).toList())
          .send(connection);
    }

    private void handleCut(Cut cut) {
      sendStatus();
      if (!subscribers.contains(this)) {
        subscribers.add(this);
        shards.values().forEach(this::reportSeals);
      }
      for (HostedShard hosted : shards.values()) {
        long minLedgerTerm = hosted.shard().getMinLedgerTerm();
        // A replaced majority that still runs must not learn the term of a completed recovery.
        if (hosted.shard().getReplica().isLeader()
            && Math.max(cut.ledgerTerm(), highestLedgerTerm) < minLedgerTerm) {
          new CutRefusal(minLedgerTerm).send(connection);
          break;
        }
      }
      relay.onDirectCut(cut);
    }

    private void handleDeltaRequest(DeltaRequest request) {
      HostedShard hosted = shards.get(request.shard());
      DeltaLease lease =
          hosted == null ? null : hosted.shard().getEpochs().leaseDelta(request.epoch());
      if (lease != null) {
        exporter.exportDelta(request.shard(), lease, connection);
      }
    }

    private void handleExposureRequest(ExposureRequest request) {
      HostedShard hosted = shards.get(request.shard());
      ExposureReport report = hosted == null ? null : hosted.shard().getExposureReport();
      if (report != null && report.countId() == request.countId()) {
        ExposurePart.sendReport(request.shard(), report, connection);
      }
    }

    private void reportDeparture(int shardNumber) {
      reportedEpochs.remove(shardNumber);
      new ShardDeparture(shardNumber).send(connection);
    }

    private void reportSeals(HostedShard hosted) {
      int shardNumber = hosted.shard().getReplica().getGroupId();
      ShardEpochs epochs = hosted.shard().getEpochs();
      long reportedEpoch = reportedEpochs.getOrDefault(shardNumber, -1L);
      if (epochs.getSealedEpoch() > reportedEpoch) {
        reportedEpochs.put(shardNumber, epochs.getSealedEpoch());
        hosted.createReport(reportedEpoch).send(connection);
      }
    }
  }
}
