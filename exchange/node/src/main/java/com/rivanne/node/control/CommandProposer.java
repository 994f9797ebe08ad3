package com.rivanne.node.control;

import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.ControlResponse.Refusal;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Requester;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Puts the operator's commands into a shard's log during one leader's term, and answers each once
 * it is applied. Commands bypass the queue of client requests. Owned by the shard's event loop.
 */
public final class CommandProposer {
  static final Refusal NOT_LEADER = new Refusal("not the leader");

  private static final int MAX_PENDING_COMMANDS = 64;

  private final EventLoop loop;
  private final Replica replica;
  private final ShardState state;
  private final long term;
  private final Map<Long, Requester> requestersByLogIndex = new LinkedHashMap<>();

  public CommandProposer(EventLoop loop, Replica replica, ShardState state) {
    this.loop = loop;
    this.replica = replica;
    this.state = state;
    this.term = replica.getTerm();
  }

  public void onEntryApplied(long index, long entryTerm) {
    Requester requester =
        requestersByLogIndex.isEmpty() ? null : requestersByLogIndex.remove(index);
    if (requester != null) {
      ControlService.sendResponse(
          requester, entryTerm == term ? state.getCommands().getLastOutcome() : NOT_LEADER);
    }
  }

  public void stop() {
    requestersByLogIndex
        .values()
        .forEach(waiting -> ControlService.sendResponse(waiting, NOT_LEADER));
    requestersByLogIndex.clear();
  }

  void serveRequest(Requester requester, ControlRequest request) {
    ShardCommand command = request.command();
    if (!state.isConfigured()) {
      ControlService.sendResponse(requester, new Refusal("the shard is not configured yet"));
    } else if (command == null) {
      replica.confirmRead(
          confirmed -> ControlService.sendResponse(requester, readControls(confirmed)));
    } else {
      byte[] payload = ShardEntries.encodeCommand(request.expectedRevision(), command);
      proposeEntry(requester, ShardEntries.addTime(payload, loop.getWallTimeUs()));
    }
  }

  private ControlResponse readControls(boolean confirmed) {
    return confirmed ? state.getCommands().describeState() : NOT_LEADER;
  }

  private void proposeEntry(Requester requester, byte[] payload) {
    Refusal refusal = NOT_LEADER;
    if (payload.length > Replica.MAX_ENTRY_BYTES) {
      refusal =
          new Refusal(
              "the command has " + payload.length + " bytes, above " + Replica.MAX_ENTRY_BYTES);
    } else if (requestersByLogIndex.size() >= MAX_PENDING_COMMANDS) {
      refusal = new Refusal(MAX_PENDING_COMMANDS + " commands are pending already");
    } else if (replica.getTerm() == term) {
      long index = replica.proposeEntry(payload);
      if (index != Replica.NOT_PROPOSED) {
        requestersByLogIndex.put(index, requester);
        return;
      }
    }
    ControlService.sendResponse(requester, refusal);
  }
}
