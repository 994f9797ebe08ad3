package com.rivanne.replication.peer;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.raft.Message;
import com.rivanne.raft.MessageCodec;
import com.rivanne.replicationapi.DiskCondition;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries the Raft messages of all groups, in both directions, between this event loop and one loop
 * of a peer. It outlives its connections and drops messages while it has none, or a congested one.
 *
 * <p>A frame starts with its {@link FrameType}. The side that connects first sends a handshake with
 * the protocol version and its loop index.
 */
public final class PeerChannel implements ConnectionHandler {
  /** Announced in place of a delay, it makes the receiver leave the sender out of comparisons. */
  public static final long UNKNOWN_DELAY = -1;

  private static final long MAX_QUEUED_BYTES = 64L << 20;
  private static final int MAX_SILENT_INTERVALS = 4;
  private static final long PROBE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private static final FrameType[] FRAME_TYPES = FrameType.values();

  /** The ordinal is the code on the wire. */
  private enum FrameType {
    /** The sender's {@link DiskCondition}, and whether its states are near its heap limit. */
    KEEPALIVE,
    /** A group ID and a Raft message. */
    MESSAGE,
    /** A group ID and a {@link ReplicaReport}. */
    REPORT,
    /** The delay of the sender's node, in nanoseconds. The receiver answers with an echo. */
    PROBE,
    ECHO
  }

  /** Receives the events of all channels. */
  public interface Listener {
    /** The entries of {@code message} are valid only during the call. */
    void onMessage(int peerId, int groupId, Message message);

    void onReport(int peerId, int groupId, ReplicaReport report);

    void onConnectionChange(int peerId, int peerLoopIndex, boolean connected);
  }

  private final EventLoop loop;
  private final int peerId;
  private final int peerLoopIndex;
  private final Listener listener;
  private @Nullable Connection connection;
  private int silentIntervalCount;
  private DiskCondition localDisk = DiskCondition.HEALTHY;
  private @Nullable DiskCondition peerDisk;
  private boolean localNearHeapLimit;
  private boolean peerNearHeapLimit;
  private RoundTripProbe probe = new RoundTripProbe();
  private long peerDelayNs = UNKNOWN_DELAY;

  PeerChannel(EventLoop loop, int peerId, int peerLoopIndex, Listener listener) {
    this.loop = loop;
    this.peerId = peerId;
    this.peerLoopIndex = peerLoopIndex;
    this.listener = listener;
  }

  static void sendHandshake(Connection connection, int localLoopIndex) {
    ByteWriter frame = connection.beginFrame();
    frame.writeByte(MessageCodec.VERSION);
    frame.writeVarInt(localLoopIndex);
    connection.endFrame();
  }

  /** Returns the sender's loop index. */
  static int readHandshake(ByteReader frame) {
    FormatVersions.checkVersion(frame, MessageCodec.VERSION, "Raft protocol");
    return frame.readVarInt();
  }

  int getPeerLoopIndex() {
    return peerLoopIndex;
  }

  void sendMessage(int groupId, Message message) {
    Connection current = connection;
    if (current != null && current.getQueuedBytes() < MAX_QUEUED_BYTES) {
      ByteWriter frame = beginFrame(current, FrameType.MESSAGE);
      frame.writeVarInt(groupId);
      MessageCodec.writeMessage(message, frame);
      current.endFrame();
    }
  }

  public void sendReport(int groupId, ReplicaReport report) {
    Connection current = connection;
    if (current != null && current.getQueuedBytes() < MAX_QUEUED_BYTES) {
      ByteWriter frame = beginFrame(current, FrameType.REPORT);
      frame.writeVarInt(groupId);
      report.writeTo(frame);
      current.endFrame();
    }
  }

  /** Returns the condition that the peer last announced, or null while it is not connected. */
  @Nullable DiskCondition getPeerDisk() {
    return peerDisk;
  }

  boolean isPeerNearHeapLimit() {
    return peerNearHeapLimit;
  }

  void announceDiskCondition(DiskCondition condition, boolean nearHeapLimit) {
    if (condition != localDisk || nearHeapLimit != localNearHeapLimit) {
      localDisk = condition;
      localNearHeapLimit = nearHeapLimit;
      sendKeepalive();
    }
  }

  void sendProbe(long nodeDelayNs) {
    Connection current = connection;
    if (current != null && probe.tryStartProbe(loop.getTimeNs())) {
      beginFrame(current, FrameType.PROBE).writeVarLong(nodeDelayNs);
      current.endFrame();
    }
  }

  /** Returns whether the peer has announced its delay and answers probes. */
  boolean hasDelays() {
    return peerDelayNs != UNKNOWN_DELAY && !probe.isOverdue(loop.getTimeNs(), PROBE_TIMEOUT_NS);
  }

  long getPeerDelayNs() {
    return peerDelayNs;
  }

  long computeNetworkDelayNs() {
    return probe.computeDelayNs(loop.getTimeNs());
  }

  /** Sends a keepalive, or closes a connection whose peer has been silent for several calls. */
  void checkLiveness() {
    Connection current = connection;
    if (current == null) {
      return;
    }
    if (++silentIntervalCount > MAX_SILENT_INTERVALS) {
      current.close();
    } else {
      sendKeepalive();
    }
  }

  @Override
  public void onOpen(Connection opened) {
    if (connection != null) {
      connection.close();
    }
    connection = opened;
    probe = new RoundTripProbe();
    silentIntervalCount = 0;
    sendKeepalive();
    listener.onConnectionChange(peerId, peerLoopIndex, true);
  }

  @Override
  public void onFrame(Connection source, ByteReader frame) {
    silentIntervalCount = 0;
    switch (frame.readEnum(FRAME_TYPES)) {
      case KEEPALIVE -> {
        peerDisk = frame.readEnum(DiskCondition.values());
        peerNearHeapLimit = frame.readBoolean();
      }
      case MESSAGE ->
          listener.onMessage(peerId, frame.readVarInt(), MessageCodec.readMessage(frame));
      case REPORT -> listener.onReport(peerId, frame.readVarInt(), ReplicaReport.readFrom(frame));
      case PROBE -> {
        peerDelayNs = frame.readVarLong();
        beginFrame(source, FrameType.ECHO);
        source.endFrame();
      }
      case ECHO -> probe.onEcho(loop.getTimeNs());
    }
  }

  @Override
  public void onClose(Connection closed, String reason) {
    if (closed.equals(connection)) {
      connection = null;
      peerDisk = null;
      peerDelayNs = UNKNOWN_DELAY;
      peerNearHeapLimit = false;
      listener.onConnectionChange(peerId, peerLoopIndex, false);
    }
  }

  private static ByteWriter beginFrame(Connection target, FrameType type) {
    ByteWriter frame = target.beginFrame();
    frame.writeByte(type.ordinal());
    return frame;
  }

  private void sendKeepalive() {
    Connection current = connection;
    if (current != null) {
      ByteWriter frame = beginFrame(current, FrameType.KEEPALIVE);
      frame.writeByte(localDisk.ordinal());
      frame.writeBoolean(localNearHeapLimit);
      current.endFrame();
    }
  }
}
