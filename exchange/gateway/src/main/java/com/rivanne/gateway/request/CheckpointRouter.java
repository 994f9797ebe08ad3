package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.cluster.shard.CheckpointResponse;
import com.rivanne.gateway.link.LeaderTracker;
import com.rivanne.gateway.session.Session;
import com.rivanne.protocol.wire.SwapCheckpoint;
import com.rivanne.transport.Connection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Forwards checkpoint swaps to the shard that stores a credential's checkpoints. It never retries,
 * because the client repeats an unanswered one. Loop-owned.
 */
public final class CheckpointRouter {
  // A swap is a log entry of its own.
  private static final int WORK_UNITS_PER_SWAP = 20;

  private final List<LeaderTracker> leaders;
  private final Map<Long, Session> sessionsById = new HashMap<>();
  private final Map<Session, Long> idsBySession = new HashMap<>();
  private long lastSessionId;

  public CheckpointRouter(List<LeaderTracker> leaders) {
    this.leaders = leaders;
  }

  public void forwardSwap(Session session, String credentialName, SwapCheckpoint swap) {
    session.chargeWork(WORK_UNITS_PER_SWAP);
    long sessionId = idsBySession.computeIfAbsent(session, _ -> ++lastSessionId);
    sessionsById.put(sessionId, session);
    int shard = Math.floorMod(credentialName.hashCode(), leaders.size());
    Connection connection = leaders.get(shard).getConnection();
    if (connection != null) {
      new CheckpointRequest(shard, sessionId, credentialName, swap).send(connection);
    }
  }

  public void onResponse(CheckpointResponse response) {
    Session session = sessionsById.get(response.sessionId());
    if (session != null) {
      session.sendCheckpoint(response.checkpoint());
    }
  }

  public void removeSession(Session session) {
    sessionsById.remove(idsBySession.remove(session));
  }
}
