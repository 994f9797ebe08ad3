package com.rivanne.gateway.balancing;

import com.rivanne.gateway.limits.GatewayLimits;
import com.rivanne.transport.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Evens out the messages that the event loops of a gateway handle. In each round it pairs the
 * busiest loops with the idlest ones, and moves half of a difference that has lasted two rounds. A
 * shorter one comes from a stall, which a move would prolong. Owned by the first loop. See
 * journal/decisions/gateway/session-balancing.md.
 *
 * <p>New connections go to the loops round-robin. Every second the gateway counts each loop's
 * received frames and sent reports, and pairs the busiest loops with the idlest. If a pair differs
 * by 15% and by 5,000 messages for two seconds in a row, up to 16 sessions move to close the gap.
 *
 * <p>A session moves with its socket. Its client notices only a delay of at most about 100 ms.
 */
public final class SessionBalancer {
  private static final long ROUND_NS = TimeUnit.SECONDS.toNanos(1);
  // Of the busier loop's messages. A move delays its session by a round trip.
  private static final double MIN_DIFFERENCE_SHARE = 0.15;

  private final EventLoop loop;
  private final int minDifference;
  private final List<SessionMover> movers = new ArrayList<>();
  private final List<LoopLoad> loads = new ArrayList<>();
  // Those whose loop was too busy in the last round, and moved nothing.
  private final Set<SessionMover> overloadedMovers = new HashSet<>();
  private int expectedLoadCount;

  private record LoopLoad(SessionMover mover, long messageCount, boolean acceptsSessions) {}

  public SessionBalancer(EventLoop loop, GatewayLimits limits) {
    this.loop = loop;
    minDifference = limits.minBalancedMessageRate();
  }

  /** Thread-safe. */
  public void addMover(SessionMover mover) {
    loop.execute(
        () -> {
          movers.add(mover);
          if (movers.size() == 2) {
            loop.schedule(ROUND_NS, this::startRound);
          }
        });
  }

  private void startRound() {
    loads.clear();
    expectedLoadCount = movers.size();
    for (SessionMover mover : movers) {
      mover
          .getLoop()
          .execute(
              () -> {
                LoopLoad load = new LoopLoad(mover, mover.measureLoad(), mover.canAcceptSessions());
                loop.execute(() -> addLoad(load));
              });
    }
  }

  private void addLoad(LoopLoad load) {
    loads.add(load);
    if (loads.size() < expectedLoadCount) {
      return;
    }
    loads.sort(Comparator.comparingLong(LoopLoad::messageCount));
    Set<SessionMover> previousOverloadedMovers = Set.copyOf(overloadedMovers);
    overloadedMovers.clear();
    while (loads.size() >= 2) {
      LoopLoad idlest = loads.removeFirst();
      LoopLoad busiest = loads.removeLast();
      long difference = busiest.messageCount() - idlest.messageCount();
      if (idlest.acceptsSessions()
          && difference >= minDifference
          && difference >= MIN_DIFFERENCE_SHARE * (double) busiest.messageCount()) {
        SessionMover source = busiest.mover();
        if (previousOverloadedMovers.contains(source)) {
          source.getLoop().execute(() -> source.moveLoad(idlest.mover(), difference / 2));
        } else {
          overloadedMovers.add(source);
        }
      }
    }
    loop.schedule(ROUND_NS, this::startRound);
  }
}
