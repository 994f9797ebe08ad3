package com.rivanne.node.ledger;

import com.rivanne.cluster.ledger.GatewayProbes;
import com.rivanne.codec.ByteReader;
import com.rivanne.transport.Acceptor;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Counts the gateways that reach this ledger node. Owned by the ledger's event loop. */
final class GatewayProber implements Acceptor {
  private static final long TICK_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int ECHO_EXPIRY_TICKS = 5;
  // A gateway that lost power never closes its link.
  private static final int MAX_UNANSWERED_TICKS = 25;

  private final List<Link> links = new ArrayList<>();
  private long tick;

  GatewayProber(EventLoop loop) {
    loop.scheduleRepeating(TICK_NS, this::onTick);
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    return new Link(connection);
  }

  int countConnectedGateways() {
    return (int)
        links.stream()
            .filter(link -> tick < link.echoExpiryTick)
            .mapToInt(link -> link.connection.getPeerNodeId())
            .distinct()
            .count();
  }

  private void onTick() {
    tick++;
    List.copyOf(links).forEach(Link::onTick);
  }

  private final class Link implements ConnectionHandler {
    private final Connection connection;
    private long echoExpiryTick;
    private int unansweredTicks;

    Link(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onOpen(Connection opened) {
      links.add(this);
    }

    @Override
    public void onFrame(Connection source, ByteReader frame) {
      GatewayProbes.checkProbe(frame);
      echoExpiryTick = tick + ECHO_EXPIRY_TICKS;
      unansweredTicks = 0;
    }

    @Override
    public void onClose(Connection closed, String reason) {
      links.remove(this);
    }

    void onTick() {
      if (++unansweredTicks == 1) {
        GatewayProbes.sendProbe(connection);
      } else if (unansweredTicks > MAX_UNANSWERED_TICKS) {
        connection.close();
      }
    }
  }
}
