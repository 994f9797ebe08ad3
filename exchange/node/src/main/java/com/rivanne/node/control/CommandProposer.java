package com.rivanne.node.control;

import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ChangeCommand;
import com.rivanne.cluster.control.ControlRequest;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.ControlResponse.Refusal;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.ShardControls;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Requester;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Puts the operator's commands into a shard's log during one leader's term, and answers each once
 * it is applied. Commands bypass the queue of client requests. Owned by the shard's event loop.
 */
public final class CommandProposer {
  private static final int MAX_COMMAND_BYTES = 1 << 20;
  static final Refusal NOT_LEADER = new Refusal("not the leader");

  private static final int MAX_PENDING_COMMANDS = 64;

  private final LongSupplier stampClock;
  private final Replica replica;
  private final ShardState state;
  private final long term;
  private final GatewayFence fence;
  private final BustProposer busts;
  private final SplitBooker splits;
  private final Map<Long, PendingCommand> commandsByLogIndex = new LinkedHashMap<>();
  private final List<Requester> requestersAwaitingFence = new ArrayList<>();
  private final List<PendingRead> readsAwaitingUncross = new ArrayList<>();
  private boolean stopped;

  private record PendingRead(Requester requester, ControlRequest request) {}

  private record PendingCommand(Requester requester, ShardCommand command) {}

  public CommandProposer(
      LongSupplier stampClock,
      Replica replica,
      ShardState state,
      GatewayFence fence,
      SplitBooker splits) {
    this.splits = splits;
    this.fence = fence;
    this.stampClock = stampClock;
    this.replica = replica;
    this.state = state;
    this.term = replica.getTerm();
    this.busts = new BustProposer(stampClock, replica, state);
  }

  public void onEntryApplied(long index, long entryTerm) {
    busts.onEntryApplied(index);
    splits.onEntryApplied(index);
    answerWaitingReads();
    PendingCommand pending = commandsByLogIndex.isEmpty() ? null : commandsByLogIndex.remove(index);
    if (pending == null) {
      return;
    }
    ControlResponse response =
        entryTerm == term ? state.getCommands().getLastOutcome() : NOT_LEADER;
    Runnable sender = () -> ControlService.sendResponse(pending.requester(), response);
    // Gateways enforce this control, not the shard.
    if (pending.command() instanceof ShardCommand.SetFirmControl command
        && command.control() == FirmControl.MAX_ORDER_RATE) {
      fence.awaitNotices(trackRequester(pending.requester(), sender));
    } else {
      sender.run();
    }
  }

  public void stop() {
    busts.stop();
    splits.stop();
    stopped = true;
    answerWaitingReads();
    commandsByLogIndex
        .values()
        .forEach(pending -> ControlService.sendResponse(pending.requester(), NOT_LEADER));
    commandsByLogIndex.clear();
    requestersAwaitingFence.forEach(waiting -> ControlService.sendResponse(waiting, NOT_LEADER));
    requestersAwaitingFence.clear();
  }

  void serveRequest(Requester requester, ControlRequest request) {
    ShardCommand command = request.command();
    if (!state.isConfigured()) {
      ControlService.sendResponse(requester, new Refusal("the shard is not configured yet"));
    } else if (command == null) {
      replica.confirmRead(confirmed -> answerRead(requester, request, confirmed));
    } else if ((command instanceof ChangeCommand
            || command instanceof AuctionCommand
            || command instanceof BustTrade)
        && state.getClusterVersion() < ClusterVersions.V5) {
      ControlService.sendResponse(
          requester,
          new Refusal(
              "auctions, busts and instrument changes need cluster version 5, but the shard has "
                  + state.getClusterVersion()));
    } else if (command instanceof BustTrade bust) {
      busts.serveCommand(requester, bust);
    } else if (commandsByLogIndex.size() + requestersAwaitingFence.size() >= MAX_PENDING_COMMANDS) {
      ControlService.sendResponse(
          requester, new Refusal(MAX_PENDING_COMMANDS + " commands are pending already"));
    } else if (command instanceof ShardCommand.RevokeTokens revocation) {
      fence.revokeTokens(
          revocation.tokenIds(),
          trackRequester(
              requester, () -> proposeEntry(requester, request.expectedRevision(), revocation)));
    } else {
      proposeWithinBudget(requester, request.expectedRevision(), command);
    }
  }

  /** Only a command for the current revision can apply, and it applies to the current controls. */
  private void proposeWithinBudget(
      Requester requester, long expectedRevision, ShardCommand command) {
    ShardControls controls = state.getCommands().getControls();
    ControlResponse refusal =
        expectedRevision > controls.revision()
            ? new Refusal("the leader has not applied revision " + expectedRevision + " yet")
            : FirmControlBudget.checkCommand(command, controls, state.getCredit().getLimits());
    if (refusal == null) {
      proposeEntry(requester, expectedRevision, command);
    } else {
      ControlService.sendResponse(requester, refusal);
    }
  }

  /** Returns {@code action}, until whose run {@link #stop} answers {@code requester}. */
  private Runnable trackRequester(Requester requester, Runnable action) {
    requestersAwaitingFence.add(requester);
    return () -> {
      requestersAwaitingFence.remove(requester);
      action.run();
    };
  }

  /** Between two steps of an uncross, the phases and prices are those of no point in the log. */
  private void answerRead(Requester requester, ControlRequest request, boolean confirmed) {
    if (confirmed && !stopped && state.getAuctions().isUncrossing()) {
      readsAwaitingUncross.add(new PendingRead(requester, request));
    } else {
      ControlService.sendResponse(
          requester, confirmed && !stopped ? readState(request) : NOT_LEADER);
    }
  }

  private void answerWaitingReads() {
    while (!readsAwaitingUncross.isEmpty()) {
      PendingRead read = readsAwaitingUncross.removeFirst();
      ControlService.sendResponse(
          read.requester(), stopped ? NOT_LEADER : readState(read.request()));
    }
  }

  private ControlResponse readState(ControlRequest request) {
    if (request.readsChanges()) {
      return state.getCommands().getChanges().describeChanges();
    }
    if (request.closedDay() != 0) {
      return new ControlResponse.ClosingPrices(
          state.getAuctions().getClosingPrices().listCloses(request.closedDay()));
    }
    return request.rejectionIndex() == ControlRequest.NO_REJECTIONS
        ? state.getCommands().describeState()
        : state.getReferenceRejections().readPage(request.rejectionIndex());
  }

  private void proposeEntry(Requester requester, long expectedRevision, ShardCommand command) {
    byte[] payload =
        ShardEntries.addTime(
            ShardEntries.encodeCommand(expectedRevision, command), stampClock.getAsLong());
    Refusal refusal = NOT_LEADER;
    if (payload.length > MAX_COMMAND_BYTES) {
      refusal =
          new Refusal("the command has " + payload.length + " bytes, above " + MAX_COMMAND_BYTES);

    } else if (replica.getTerm() == term) {
      long index = replica.proposeEntry(payload);
      if (index != Replica.NOT_PROPOSED) {
        commandsByLogIndex.put(index, new PendingCommand(requester, command));
        return;
      }
    }
    ControlService.sendResponse(requester, refusal);
  }
}
