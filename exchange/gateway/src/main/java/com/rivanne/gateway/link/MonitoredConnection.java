package com.rivanne.gateway.link;

import com.rivanne.cluster.shard.Ping;
import com.rivanne.cluster.shard.PresenceBarrier;
import com.rivanne.cluster.shard.ShardMessageType;
import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Connection;
import com.rivanne.transport.EventLoop;

/**
 * Pings one open connection to a matching loop, and echoes its barriers. Only answered pings prove
 * liveness, because feed frames keep arriving across a one-way partition. Loop-owned.
 */
final class MonitoredConnection {
  private static final int PING_INTERVAL_TICKS = 2;

  private final EventLoop loop;
  private final Connection connection;
  private boolean pingUnanswered;
  private long answerCount;
  private long ticksSincePing;
  private int saturatedShard = Ping.NO_SHARD;

  /** Sends the first ping. */
  MonitoredConnection(EventLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
    sendPing();
  }

  Connection getConnection() {
    return connection;
  }

  long getAnswerCount() {
    return answerCount;
  }

  /** Returns the ticks since the last ping or its answer. */
  long getTicksSincePing() {
    return ticksSincePing;
  }

  /** Returns what the last answer has stated; see {@link Ping#sendAnswer}. */
  int getSaturatedShard() {
    return saturatedShard;
  }

  void onTick() {
    if (++ticksSincePing >= PING_INTERVAL_TICKS && !pingUnanswered) {
      sendPing();
    }
  }

  /** Returns false, without reading {@code frame}, unless it is a ping or a barrier. */
  boolean tryHandleMessage(ShardMessageType type, ByteReader frame) {
    switch (type) {
      case PING -> {
        Ping.checkVersion(frame);
        saturatedShard = Ping.readSaturatedShard(frame);
        pingUnanswered = false;
        answerCount++;
        ticksSincePing = 0;
      }
      case PRESENCE_BARRIER -> PresenceBarrier.readFrom(frame).send(connection);
      default -> {
        return false;
      }
    }
    return true;
  }

  private void sendPing() {
    Ping.send(connection, loop.getTimeNs());
    pingUnanswered = true;
    ticksSincePing = 0;
  }
}
