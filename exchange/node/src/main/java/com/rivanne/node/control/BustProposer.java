package com.rivanne.node.control;

import com.rivanne.cluster.control.BustOutcome;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ControlResponse;
import com.rivanne.cluster.control.ControlResponse.Refusal;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.matching.ShardEntries;
import com.rivanne.matching.ShardState;
import com.rivanne.matching.TradeBuster;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Requester;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the operator's busts during one leader's term. It finds each fill in the history and logs
 * it with the command, so that no replica reads a file to apply a bust. Owned by the shard's event
 * loop.
 */
final class BustProposer {
  private static final int MAX_PENDING_COMMANDS = 64;

  private final LongSupplier stampClock;
  private final Replica replica;

  private final TradeBuster buster;
  private final long term;
  // A command that outlasts its attempt is sent again, and must not start another search.
  private final Map<BustTrade, Requester> requestersByCommand = new LinkedHashMap<>();
  private final Map<Long, Proposal> proposalsByLogIndex = new HashMap<>();

  private record Proposal(BustTrade command, BustedFill fill) {}

  BustProposer(LongSupplier stampClock, Replica replica, ShardState state) {
    this.stampClock = stampClock;
    this.replica = replica;

    buster = state.getBuster();
    term = replica.getTerm();
  }

  void serveCommand(Requester requester, BustTrade command) {
    if (!requestersByCommand.containsKey(command)
        && requestersByCommand.size() >= MAX_PENDING_COMMANDS) {
      ControlService.sendResponse(
          requester, new Refusal(MAX_PENDING_COMMANDS + " busts are pending already"));
      return;
    }
    Requester superseded = requestersByCommand.put(command, requester);
    if (superseded != null) {
      ControlService.sendResponse(superseded, new Refusal("a later attempt gets the answer"));
      return;
    }
    // A deposed leader may lack the fill.
    replica.confirmRead(confirmed -> startSearch(command, confirmed));
  }

  void onEntryApplied(long index) {
    Proposal proposal = proposalsByLogIndex.isEmpty() ? null : proposalsByLogIndex.remove(index);
    if (proposal != null) {
      BustOutcome outcome = buster.findOutcome(proposal.command(), proposal.fill());
      answerCommand(
          proposal.command(), outcome != null ? outcome : new Refusal("the bust was not applied"));
    }
  }

  void stop() {
    List.copyOf(requestersByCommand.keySet())
        .forEach(command -> answerCommand(command, CommandProposer.NOT_LEADER));
    proposalsByLogIndex.clear();
  }

  private void startSearch(BustTrade command, boolean isLeaderConfirmed) {
    if (!requestersByCommand.containsKey(command)) {
      return;
    }
    ControlResponse response =
        isLeaderConfirmed ? buster.findOutcome(command) : CommandProposer.NOT_LEADER;
    if (response != null) {
      answerCommand(command, response);
      return;
    }
    buster.findFill(command, fill -> proposeBust(command, fill));
  }

  private void proposeBust(BustTrade command, @Nullable BustedFill fill) {
    if (!requestersByCommand.containsKey(command)) {
      return;
    }
    BustOutcome outcome = buster.findOutcome(command, fill);
    if (outcome != null) {
      answerCommand(command, outcome);
      return;
    }
    String delayCause = buster.findDelayCause(Objects.requireNonNull(fill));
    if (delayCause != null) {
      answerCommand(command, new Refusal(delayCause));
      return;
    }
    byte[] payload =
        ShardEntries.addTime(ShardEntries.encodeBust(command, fill), stampClock.getAsLong());
    long index = replica.getTerm() == term ? replica.proposeEntry(payload) : Replica.NOT_PROPOSED;
    if (index == Replica.NOT_PROPOSED) {
      answerCommand(command, CommandProposer.NOT_LEADER);
    } else {
      proposalsByLogIndex.put(index, new Proposal(command, fill));
    }
  }

  private void answerCommand(BustTrade command, ControlResponse response) {
    ControlService.sendResponse(
        Objects.requireNonNull(requestersByCommand.remove(command)), response);
  }
}
