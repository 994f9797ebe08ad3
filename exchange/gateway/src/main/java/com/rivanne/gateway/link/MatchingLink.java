package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one matching loop. Only answered pings prove liveness, because feed frames keep
 * arriving across a one-way partition. Loop-owned.
 */
public final class MatchingLink {
  private static final int PING_INTERVAL_TICKS = 2;
  private static final int UNRESPONSIVE_TICKS = 10;
  private static final int RECONNECT_TICKS = 50;

  private final EventLoop loop;
  private final Listener listener;
  private final ReconnectingLink link;
  // Copies of the frames that arrived after heldMessage.
  private final Queue<byte[]> heldFrames = new ArrayDeque<>();
  private @Nullable HeldMessage heldMessage;
  private boolean pingUnanswered;
  private boolean confirmed;
  private int ticksSincePing;

  public MatchingLink(EventLoop loop, Endpoint endpoint, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    link = new ReconnectingLink(loop, endpoint, new LinkHandler());
  }

  /** Returns the open connection, or null while there is none. */
  public @Nullable Connection getConnection() {
    return link.getConnection();
  }

  public void close() {
    link.close();
  }

  boolean isResponsive() {
    return ticksSincePing < UNRESPONSIVE_TICKS;
  }

  /** Returns whether the connection is open, and answers its pings. */
  public boolean isReachable() {
    return confirmed && isResponsive();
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
    Connection connection = link.getConnection();
    if (connection == null) {
      return;
    }
    ticksSincePing++;
    if (!pingUnanswered && ticksSincePing >= PING_INTERVAL_TICKS) {
      sendPing(connection);
    } else if (ticksSincePing >= RECONNECT_TICKS) {
      link.reconnect();
    }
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
    if (messageType == ShardMessageType.PING) {
      Ping.checkVersion(frame);
      pingUnanswered = false;
      confirmed = true;
      ticksSincePing = 0;
    } else {
      listener.onMessage(this, messageType, frame);
    }
  }

  private void sendPing(Connection connection) {
    Ping.send(connection, loop.getTimeNs());
    pingUnanswered = true;
    ticksSincePing = 0;
  }

  /** Receives the events of a link, except for pings. */
  public interface Listener {
    void onOpen(Connection connection);

    void onMessage(MatchingLink source, ShardMessageType type, ByteReader frame);

    void onClose(MatchingLink source);
  }

  private record HeldMessage(BooleanSupplier mustWait, Runnable delivery) {}

  private final class LinkHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      sendPing(connection);
      listener.onOpen(connection);
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      if (heldMessage == null) {
        deliverFrame(frame);
      } else {
        heldFrames.add(frame.readBytes(frame.getRemaining()));
      }
    }

    @Override
    public void onClose(Connection connection, String reason) {
      confirmed = false;
      heldMessage = null;
      heldFrames.clear();
      listener.onClose(MatchingLink.this);
    }
  }
}
