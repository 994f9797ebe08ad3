package com.rivanne.replication.host;

import com.rivanne.codec.ByteReader;
import com.rivanne.replicationapi.BackupRequest;
import com.rivanne.replicationapi.BackupResponse;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.replicationapi.Topology;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.SerialResponder;
import java.util.function.Consumer;

/** Hands the requests of one operator connection to the {@code BackupPin}s of a node's replicas. */
final class BackupService implements ConnectionHandler {
  private final Topology cluster;
  private final NodeReplicas replicas;
  private final SerialResponder responder;

  BackupService(EventLoop loop, Topology cluster, NodeReplicas replicas) {
    this.responder = new SerialResponder(loop);
    this.cluster = cluster;
    this.replicas = replicas;
  }

  @Override
  public void onFrame(Connection connection, ByteReader frame) {
    OperatorAccess.requireOperator(connection, "a backup request");
    responder.beginRequest(connection);
    BackupRequest request = BackupRequest.readFrom(frame);
    if (request.step() == BackupRequest.Step.PIN) {
      OperatorAccess.logAction(connection, "backup", cluster.getGroupName(request.groupId()));
    }
    HostedReplica replica = replicas.getRequestedReplica(request.groupId());
    Consumer<BackupResponse> callback =
        response -> responder.sendResponse(connection, response::writeTo);
    replica
        .getExecutor()
        .execute(
            () ->
                replica
                    .getLifecycle()
                    .getBackupPin()
                    .serveRequest(request, replica.getStatus().caughtUp(), callback));
  }
}
