package com.rivanne.replicationapi;

import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.NodeEvent;

/** Recognizes the operator on a node port, where only its certificate belongs to no node. */
public final class OperatorAccess {
  private OperatorAccess() {}

  public static boolean isOperator(Connection connection) {
    return connection.getPeerNodeId() == Connection.NO_NODE;
  }

  /** Throws, which closes {@code connection}, unless the operator has sent {@code request}. */
  public static void requireOperator(Connection connection, String request) {
    if (!isOperator(connection)) {
      throw new MalformedDataException(request + " needs the operator's certificate");
    }
  }

  /**
   * Logs that {@code connection} asks for a change. Call on its loop, with immutable {@code
   * details}.
   */
  public static void logAction(Connection connection, String action, Object details) {
    NodeEvent.OPERATOR_ACTION.logEvent(
        "action",
        action,
        "details",
        details,
        "credential",
        connection.describeCertificate(),
        "address",
        connection.describeAddress());
  }
}
