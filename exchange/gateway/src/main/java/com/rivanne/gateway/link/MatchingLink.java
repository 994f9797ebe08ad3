package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one matching loop, which is replaced if it answers no ping for 5 s. Loop-owned.
 *
 * <p>The replaced connection stays open, and carries pings and presence updates, until its
 * successor works. A close would tell a matching loop that was merely paused or slow that this
 * gateway's cancel-on-disconnect sessions have ended.
 *
 * <p>The gateway pings each link every 200 ms. A ping that is unanswered for 1 s makes the link's
 * leaders unreachable, and after 5 s the connection is replaced. The old one carries only pings,
 * {@code CLOSURES} and {@code PRESENCE} until the new one works, so that a paused node sees no
 * disconnect. Timeouts count timer ticks, so a pause of the gateway itself expires nothing.
 */
public final class MatchingLink {
  private static final int UNRESPONSIVE_TICKS = 10;
  private static final int RECONNECT_TICKS = 50;
  // The second ping of a connection follows its first presence update.
  private static final int MIN_SUCCESSOR_ANSWERS = 2;
  private static final long MAX_REPLACED_QUEUED_BYTES = 128L << 20;

  private final EventLoop loop;
  private final Listener listener;
  private final Endpoint.Service endpoint;
  // Copies of the frames that arrived after heldMessage.
  private final Queue<byte[]> heldFrames = new ArrayDeque<>();
  private @Nullable HeldMessage heldMessage;
  private ReconnectingLink link;
  private @Nullable MonitoredConnection current;
  private @Nullable MonitoredConnection replaced;

  public MatchingLink(EventLoop loop, Endpoint.Service endpoint, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    this.endpoint = endpoint;
    link = new ReconnectingLink(loop, endpoint, new LinkHandler());
  }

  /** Returns the open connection, or null while there is none. */
  public @Nullable Connection getConnection() {
    return link.getConnection();
  }

  int getNodeId() {
    return endpoint.nodeId();
  }

  public void close() {
    link.close();
    closeReplacedConnection();
  }

  boolean isResponsive() {
    return current != null && current.getTicksSincePing() < UNRESPONSIVE_TICKS;
  }

  /** Returns whether the connection is open, and answers its pings. */
  public boolean isReachable() {
    return current != null && current.getAnswerCount() > 0 && isResponsive();
  }

  boolean isSaturatedBy(int shard) {
    return current != null && current.getSaturatedShard() == shard;
  }

  /** Sends on the replaced connection too, which a paused node reads first. */
  public void sendOnAllConnections(Consumer<Connection> sender) {
    if (current != null) {
      sender.accept(current.getConnection());
    }
    if (replaced != null) {
      sender.accept(replaced.getConnection());
    }
  }

  /** Delays {@code delivery} and all later frames while {@code mustWait}, for one tick at most. */
  public void holdFrames(BooleanSupplier mustWait, Runnable delivery) {
    heldMessage = new HeldMessage(mustWait, delivery);
  }

  public void resumeIfReady() {
    if (heldMessage != null && !heldMessage.mustWait().getAsBoolean()) {
      deliverHeldFrames(heldMessage);
    }
  }

  public void onTick() {
    while (heldMessage != null) {
      deliverHeldFrames(heldMessage);
    }
    if (replaced != null) {
      replaced.onTick();
      if ((current != null && current.getAnswerCount() >= MIN_SUCCESSOR_ANSWERS)
          || replaced.getConnection().getQueuedBytes() > MAX_REPLACED_QUEUED_BYTES) {
        closeReplacedConnection();
      }
    }
    if (current != null) {
      current.onTick();
      if (current.getTicksSincePing() >= RECONNECT_TICKS) {
        replaceConnection();
      }
    }
  }

  private void replaceConnection() {
    if (replaced != null) {
      link.reconnect();
      return;
    }
    replaced = current;
    link.stopReconnecting();
    link = new ReconnectingLink(loop, endpoint, new LinkHandler());
    onDisconnect();
  }

  private void closeReplacedConnection() {
    if (replaced != null) {
      replaced.getConnection().close();
      replaced = null;
    }
  }

  private void onDisconnect() {
    current = null;
    heldMessage = null;
    heldFrames.clear();
    listener.onClose(this);
  }

  private void deliverHeldFrames(HeldMessage first) {
    heldMessage = null;
    first.delivery().run();
    try {
      while (heldMessage == null && !heldFrames.isEmpty()) {
        deliverFrame(new ByteReader(heldFrames.remove()));
      }
    } catch (MalformedDataException exception) {
      heldFrames.clear();
      link.reconnect();
    }
  }

  private void deliverFrame(ByteReader frame) {
    ShardMessageType messageType = ShardMessageType.readFrom(frame);
    if (current != null && !current.tryHandleMessage(messageType, frame)) {
      listener.onMessage(this, messageType, frame);
    }
  }

  /** Receives the events of a link, except for pings. */
  public interface Listener {
    void onOpen(Connection connection);

    void onMessage(MatchingLink source, ShardMessageType type, ByteReader frame);

    void onClose(MatchingLink source);
  }

  private record HeldMessage(BooleanSupplier mustWait, Runnable delivery) {}

  private final class LinkHandler implements ConnectionHandler {
    private @Nullable MonitoredConnection opened;

    @Override
    public void onOpen(Connection connection) {
      opened = new MonitoredConnection(loop, connection);
      current = opened;
      listener.onOpen(connection);
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      if (opened != current) {
        Objects.requireNonNull(opened).tryHandleMessage(ShardMessageType.readFrom(frame), frame);
      } else if (heldMessage == null) {
        deliverFrame(frame);
      } else {
        heldFrames.add(frame.readBytes(frame.getRemaining()));
      }
    }

    @Override
    public void onClose(Connection connection, String reason) {
      if (opened == current) {
        onDisconnect();
      } else if (opened == replaced) {
        replaced = null;
      }
    }
  }
}
