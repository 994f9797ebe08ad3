package com.rivanne.node.ledger;

import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.node.sealing.SettlementMessage;
import com.rivanne.node.sealing.SettlementMessage.CutRefusal;
import com.rivanne.node.sealing.SettlementMessage.DeltaPart;
import com.rivanne.node.sealing.SettlementMessage.ExposurePart;
import com.rivanne.node.sealing.SettlementMessage.LoopStatus;
import com.rivanne.node.sealing.SettlementMessage.Probe;
import com.rivanne.node.sealing.SettlementMessage.RelayedReport;
import com.rivanne.node.sealing.SettlementMessage.SealReport;
import com.rivanne.node.sealing.SettlementMessage.ShardDeparture;
import com.rivanne.node.sealing.SettlementMessage.ShardStatus;
import com.rivanne.settlement.SealHistory;
import com.rivanne.settlement.SealQuorum;
import com.rivanne.settlement.ShardEpochs;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A ledger node's connection to one matching loop. Followers only probe theirs, so that they know
 * their connectivity and a new leader needs no handshake. Owned by the ledger's event loop.
 */
final class SettlementLink implements ConnectionHandler {
  private static final long RESPONSE_TIMEOUT_NS = 3 * ShardEpochs.EPOCH_DURATION_NS;
  // Relayed votes are repeated in each epoch. The timeout only frees those of a relay that has
  // ended.
  private static final long RELAYED_VOTE_TIMEOUT_NS = 10 * ShardEpochs.EPOCH_DURATION_NS;
  private static final int UNREACHABLE_TICKS = 8;
  private static final int RECONNECT_TICKS = 50;

  private final int nodeId;
  private final EventLoop loop;
  private final ReconnectingLink link;
  private final IntConsumer newShardListener;
  private final Set<Integer> reportedShards = new HashSet<>();
  // These five describe the current connection only.
  private final Map<Integer, ShardStatus> statusesByShard = new HashMap<>();
  private final Map<Integer, SealHistory> historiesByShard = new HashMap<>();
  private final List<RelayedVote> relayedVotes = new ArrayList<>();
  private final ByteWriter partialRows = new ByteWriter();
  private final ByteWriter partialReport = new ByteWriter();
  private @Nullable Connection connection;
  private @Nullable Listener listener;
  private long connectionNumber;
  private long lastFrameAtNs;
  private long silentTicks;
  private boolean deltaOverdue;

  private record RelayedVote(int shard, SealQuorum.Vote vote, long receiveTimeNs) {}

  /** The leader that uses the link. */
  interface Listener {
    void onLinkOpen(SettlementLink link);

    /** The seals or the voters that a replica of {@code shard} reports have changed. */
    void onSealReport(SettlementLink link, int shard);

    void onCutRefusal(long minLedgerTerm);

    void onDeltaRows(SettlementLink link, int shard, long epoch, byte[] rows);

    void onExposureReport(int shard, ExposureReport report);
  }

  /** {@code newShardListener} gets each shard for which {@link #hasReported} becomes true. */
  SettlementLink(EventLoop loop, Endpoint.Service endpoint, IntConsumer newShardListener) {
    this.newShardListener = newShardListener;
    this.nodeId = endpoint.nodeId();
    this.loop = loop;
    this.link = new ReconnectingLink(loop, endpoint, this);
  }

  int getNodeId() {
    return nodeId;
  }

  void close() {
    link.close();
    clearConnectionState();
  }

  void attachListener(Listener newListener) {
    listener = newListener;
    lastFrameAtNs = loop.getTimeNs();
  }

  /** Replaces the connection, so the next leader gets reports from the first unsettled epoch. */
  void detachListener() {
    listener = null;
    reconnect();
  }

  /** Returns a number that changes whenever messages in transit may have been lost. */
  long getConnectionNumber() {
    return connectionNumber;
  }

  /** Returns whether the matching loop, which acknowledges every cut, has responded recently. */
  boolean isResponsive() {
    return connection != null && loop.getTimeNs() - lastFrameAtNs < RESPONSE_TIMEOUT_NS;
  }

  /** As {@link #isResponsive}, but also on a follower, and unaffected by a pause of this node. */
  boolean isReachable() {
    return connection != null && silentTicks < UNREACHABLE_TICKS;
  }

  /** Returns what the loop's replica of {@code shard} has reported, from its settled epoch. */
  @Nullable SealHistory findHistory(int shard) {
    return historiesByShard.get(shard);
  }

  /** Adds the votes on {@code shard} of the loop's replica, and of those that it relays. */
  void collectVotes(int shard, List<SealQuorum.Vote> votes) {
    SealHistory history = findHistory(shard);
    if (history != null) {
      ShardStatus status = findStatus(shard);
      List<Integer> voterIds = status == null ? List.of() : status.voterIds();
      votes.add(new SealQuorum.Vote(nodeId, voterIds, history));
    }
    for (RelayedVote relayed : relayedVotes) {
      if (relayed.shard() == shard) {
        votes.add(relayed.vote());
      }
    }
  }

  /** Returns the last status of the loop's replica of {@code shard}, also on a follower. */
  @Nullable ShardStatus findStatus(int shard) {
    return statusesByShard.get(shard);
  }

  /** Returns whether the loop has ever sent a status or a report of {@code shard}. */
  boolean hasReported(int shard) {
    return reportedShards.contains(shard);
  }

  boolean hasCreditLimits() {
    return statusesByShard.values().stream().anyMatch(ShardStatus::hasCreditLimits);
  }

  /** Returns whether the loop's replica has reported exactly {@code range} for {@code epoch}. */
  boolean hasDelta(long epoch, FillRange range) {
    SealHistory history = findHistory(range.shard());
    return history != null && range.equals(history.findRange(range.shard(), epoch));
  }

  /** Returns whether a request for a delta has timed out, and no rows have arrived since. */
  boolean isDeltaOverdue() {
    return deltaOverdue;
  }

  void markDeltaOverdue() {
    deltaOverdue = true;
  }

  /** Sends {@code message} if the connection is open. */
  void sendMessage(SettlementMessage message) {
    if (connection != null) {
      message.send(connection);
    }
  }

  /** Call once in each epoch. */
  void onTick(boolean probeDue) {
    long nowNs = loop.getTimeNs();
    relayedVotes.removeIf(relayed -> nowNs - relayed.receiveTimeNs() > RELAYED_VOTE_TIMEOUT_NS);
    if (++silentTicks > RECONNECT_TICKS) {
      reconnect();
    } else if (listener == null && probeDue) {
      sendMessage(new Probe());
    }
  }

  @Override
  public void onOpen(Connection opened) {
    connection = opened;
    silentTicks = 0;
    lastFrameAtNs = loop.getTimeNs();
    if (listener != null) {
      listener.onLinkOpen(this);
    }
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    SettlementMessage message = SettlementMessage.readFrom(frame);
    silentTicks = 0;
    lastFrameAtNs = loop.getTimeNs();
    if (message instanceof LoopStatus status) {
      recordStatus(status);
      return;
    }
    if (listener == null) {
      throw message.createUnexpectedException();
    }

    switch (message) {
      case SealReport report -> {
        recordReport(report);
        listener.onSealReport(this, report.status().shard());
      }
      case RelayedReport relayed -> {
        recordRelayedReport(relayed.nodeId(), relayed.report());
        listener.onSealReport(this, relayed.report().status().shard());
      }
      case CutRefusal refusal -> listener.onCutRefusal(refusal.minLedgerTerm());
      case ShardDeparture departure -> historiesByShard.remove(departure.shard());
      case DeltaPart part -> addDeltaPart(part, listener);
      case ExposurePart part -> {
        partialReport.writeBytes(part.bytes());
        if (part.last()) {
          var encoded = new ByteReader(partialReport.getArray(), 0, partialReport.getLength());
          listener.onExposureReport(part.shard(), ExposureReport.readFrom(encoded));
          partialReport.clear();
        }
      }
      default -> throw message.createUnexpectedException();
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    clearConnectionState();
  }

  private void addDeltaPart(DeltaPart part, Listener leader) {
    deltaOverdue = false;
    boolean isWhole = part.last() && partialRows.isEmpty();
    if (!isWhole) {
      partialRows.writeBytes(part.bytes());
    }
    if (part.last()) {
      byte[] rows = isWhole ? part.bytes() : partialRows.toByteArray();
      partialRows.clear();
      leader.onDeltaRows(this, part.shard(), part.epoch(), rows);
    }
  }

  private void recordStatus(LoopStatus loopStatus) {
    Map<Integer, ShardStatus> previousStatuses = new HashMap<>(statusesByShard);
    statusesByShard.clear();
    loopStatus.shards().forEach(this::storeStatus);
    for (ShardStatus status : loopStatus.shards()) {
      // A shard whose window is full reports no further seal after a change of its voters.
      ShardStatus previous = previousStatuses.get(status.shard());
      if (listener != null
          && (previous == null || !previous.voterIds().equals(status.voterIds()))) {
        listener.onSealReport(this, status.shard());
      }
    }
  }

  private void recordReport(SealReport report) {
    int shard = report.status().shard();
    storeStatus(report.status());
    SealHistory history = historiesByShard.get(shard);
    if (history == null || history.getSealedEpoch() != report.history().getFirstEpoch()) {
      historiesByShard.put(shard, report.history());
    } else {
      history.appendHistory(report.history());
      history.discardBefore(report.settledEpoch());
    }
  }

  private void recordRelayedReport(int reporterId, SealReport report) {
    int shard = report.status().shard();
    markReported(shard);
    relayedVotes.removeIf(
        relayed -> relayed.shard() == shard && relayed.vote().nodeId() == reporterId);
    var vote = new SealQuorum.Vote(reporterId, report.status().voterIds(), report.history());
    relayedVotes.add(new RelayedVote(shard, vote, loop.getTimeNs()));
  }

  private void storeStatus(ShardStatus status) {
    statusesByShard.put(status.shard(), status);
    markReported(status.shard());
  }

  private void markReported(int shard) {
    if (reportedShards.add(shard)) {
      newShardListener.accept(shard);
    }
  }

  private void reconnect() {
    if (connection != null) {
      link.reconnect();
      clearConnectionState();
    }
  }

  private void clearConnectionState() {
    connection = null;
    connectionNumber++;
    deltaOverdue = false;
    statusesByShard.clear();
    historiesByShard.clear();
    relayedVotes.clear();
    partialRows.clear();
    partialReport.clear();
  }
}
