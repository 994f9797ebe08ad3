package com.rivanne.node.control;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Instrument;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Host;
import com.rivanne.transport.Requester;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Hands the operator's commands to the shard leaders of a node. Thread-safe. */
public final class ControlService {
  private record Leader(CommandProposer proposer, Executor loop) {}

  private final Map<Integer, Leader> leadersByShard = new ConcurrentHashMap<>();

  private final int shardCount;

  public ControlService(Host host, int shardCount) {
    this.shardCount = shardCount;
    Requester.listenOnAllLoops(host, ServiceId.CONTROL, this::handleRequest);
  }

  /** Call on {@code loop}, which owns {@code proposer} until {@link #removeLeader}. */
  public void addLeader(int shard, CommandProposer proposer, Executor loop) {
    leadersByShard.put(shard, new Leader(proposer, loop));
  }

  public void removeLeader(int shard) {
    leadersByShard.remove(shard);
  }

  static void sendResponse(Requester requester, ControlResponse response) {
    requester.sendFrame(response::writeTo);
  }

  private void handleRequest(Requester requester, ByteReader frame) {
    Connection connection = requester.connection();
    ControlRequest request = ControlRequest.readFrom(frame);
    // A gateway reads the halts and bands for its instrument list.
    if (request.command() != null && !OperatorAccess.isOperator(connection)) {
      connection.close();
      return;
    }
    if (request.command() instanceof ShardCommand.ExtendListing command) {
      command.listing().instruments().forEach(this::checkInstrument);
    }
    Leader leader = leadersByShard.get(request.shard());
    if (leader == null) {
      sendResponse(requester, CommandProposer.NOT_LEADER);
    } else {
      if (request.command() != null) {
        OperatorAccess.logAction(connection, "control", request);
      }
      leader.loop().execute(() -> serveIfLeading(leader, requester, request));
    }
  }

  /** A listing cannot be withdrawn, and one with such an instrument would stop every gateway. */
  private void checkInstrument(InstrumentConfig instrument) {
    if (instrument.shard() >= shardCount || !Instrument.isValidSymbol(instrument.symbol())) {
      throw new MalformedDataException("invalid " + instrument + " for shardCount " + shardCount);
    }
  }

  private void serveIfLeading(Leader leader, Requester requester, ControlRequest request) {
    if (leader.equals(leadersByShard.get(request.shard()))) {
      leader.proposer().serveRequest(requester, request);
    } else {
      sendResponse(requester, CommandProposer.NOT_LEADER);
    }
  }
}
