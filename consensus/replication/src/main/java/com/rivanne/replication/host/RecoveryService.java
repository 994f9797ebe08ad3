package com.rivanne.replication.host;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ListCodec;
import com.rivanne.raft.RaftReplica;
import com.rivanne.replication.Replica;
import com.rivanne.replication.StateMachine;
import com.rivanne.replication.machine.StateMachineDriver;
import com.rivanne.replication.machine.StateMachineLifecycle;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.replicationapi.RecoveryRequest;
import com.rivanne.replicationapi.RecoveryResponse;
import com.rivanne.replicationapi.Topology;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.SerialResponder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the operator's steps for a group that has lost its majority; docs/operators/recovery.md
 * describes the procedure. Owned by the event loop.
 */
final class RecoveryService implements ConnectionHandler {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryService.class);
  private static final byte[] NO_POSITION = {};

  private final EventLoop loop;
  private final Topology cluster;
  private final NodeReplicas replicas;
  private final SerialResponder responder;

  RecoveryService(EventLoop loop, Topology cluster, NodeReplicas replicas) {
    this.loop = loop;
    this.responder = new SerialResponder(loop);
    this.cluster = cluster;
    this.replicas = replicas;
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    OperatorAccess.requireOperator(connection, "a recovery request");
    responder.beginRequest(connection);
    RecoveryRequest request = RecoveryRequest.readFrom(frame);
    if (request.step() != RecoveryRequest.Step.DESCRIBE_LOG
        && request.step() != RecoveryRequest.Step.READ_POSITION) {
      OperatorAccess.logAction(connection, "recovery", request);
    }
    HostedReplica replica = replicas.getRequestedReplica(request.groupId());
    Runnable step =
        () -> {
          if (replica.isStopped()) {
            loop.execute(connection::close);
            return;
          }
          responder.sendResponse(connection, answerRequest(request, replica)::writeTo);
        };
    replica.getExecutor().execute(step);
  }

  /** Runs on the event loop that owns {@code replica}. */
  private RecoveryResponse answerRequest(RecoveryRequest request, HostedReplica replica) {
    RaftReplica raft = replica.getRaft();
    byte[] position = runStep(request, raft, replica.getLifecycle());
    replica.requestFlush();
    return new RecoveryResponse(
        position != null,
        raft.getTerm(),
        raft.getEntryTerm(raft.getLastIndex()),
        raft.getLastIndex(),
        replica.getKnownCommitIndex(),
        Objects.requireNonNullElse(position, NO_POSITION));
  }

  /** Returns null unless the step is done. */
  private byte @Nullable [] runStep(
      RecoveryRequest request, RaftReplica raft, StateMachineLifecycle lifecycle) {
    StateMachineDriver driver = lifecycle.getDriver();
    boolean leaderless = raft.getLeaderId() == RaftReplica.NO_LEADER;
    return switch (request.step()) {
      case DESCRIBE_LOG -> NO_POSITION;
      case READ_POSITION ->
          driver != null
                  && driver.getHandle().isLeader()
                  && (!driver.getMachine().needsOperatorEntries()
                      || driver.getAppliedIndex() == raft.getLastIndex())
              ? driver.getMachine().encodePosition()
              : null;
      case FENCE_CUTS ->
          driver != null
                  && driver.getHandle().isLeader()
                  && driver.getMachine().fenceCuts(request.getFenceTerm())
              ? driver.getMachine().encodePosition()
              : null;
      case RESIGN -> runIf(raft.isLeader(), raft::stepDown);
      case DRY_RUN -> leaderless ? lifecycle.pollDryRun() : null;
      case FENCE ->
          leaderless && !lifecycle.isInDryRun() && raft.fenceTerms(request.getFenceTerm())
              ? NO_POSITION
              : null;
      case FORCE_LEADERSHIP -> {
        if (!leaderless
            || lifecycle.isInDryRun()
            || raft.getTerm() != request.getFenceTerm()
            || !hasLogEnd(raft, request)
            || lifecycle.pollDryRun() == null) {
          yield null;
        }
        if (driver == null) {
          lifecycle.acceptLogLoss();
          yield null;
        }
        forceLeadership(request, raft, lifecycle, driver.getMachine());
        yield NO_POSITION;
      }
      case APPEND ->
          driver != null
                  && driver.getMachine().needsOperatorEntries()
                  && hasLogEnd(raft, request)
                  && proposeEntries(driver.getHandle(), request.encodedTarget())
              ? NO_POSITION
              : null;
    };
  }

  private static boolean hasLogEnd(RaftReplica raft, RecoveryRequest request) {
    return raft.getLastIndex() == request.lastLogIndex()
        && raft.getEntryTerm(raft.getLastIndex()) == request.lastLogTerm();
  }

  private static boolean proposeEntries(Replica leader, byte[] encodedEntries) {
    for (byte[] payload :
        ListCodec.readList(new ByteReader(encodedEntries), ByteReader::readByteArray)) {
      if (leader.proposeEntry(payload) == Replica.NOT_PROPOSED) {
        return false;
      }
    }
    return true;
  }

  private byte @Nullable [] runIf(boolean allowed, Runnable step) {
    if (!allowed) {
      return null;
    }
    step.run();
    return NO_POSITION;
  }

  private void forceLeadership(
      RecoveryRequest request,
      RaftReplica raft,
      StateMachineLifecycle lifecycle,
      StateMachine machine) {
    // The lost replicas may have committed other entries after this index, and so have used the
    // identifiers that the local ones would get.
    long keptIndex =
        Math.clamp(
            Math.max(request.keptIndex(), lifecycle.findIndexOfOutput(request.keptOutputCount())),
            raft.getCommitIndex(),
            raft.getLastIndex());
    LOGGER.warn(
        "The operator restarts {} from this replica; entries after index {} are lost",
        cluster.getGroupName(request.groupId()),
        keptIndex);
    raft.forceLeadership(keptIndex, request.voterIds());
    // These precede the first heartbeat, so no follower becomes trusted without them.
    machine
        .createDataLossEntries(request.encodedTarget(), request.round())
        .forEach(raft::proposeEntry);
  }
}
