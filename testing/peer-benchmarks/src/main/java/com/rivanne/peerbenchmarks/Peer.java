package com.rivanne.peerbenchmarks;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeoutException;

/**
 * A replication library under test. Its state machine only counts each group's applied bytes, and
 * acknowledges each batch with that count.
 */
interface Peer {
  int SERVER_COUNT = 3;

  /** Starts one replica of every group. They run until the process ends. */
  void startServer(int serverIndex) throws IOException;

  /** Returns one connection for each element of {@code groups}, once each group has a leader. */
  List<GroupConnection> connectToGroups(List<Integer> groups)
      throws InterruptedException, TimeoutException;

  /** Closes all connections that {@link #connectToGroups} returned. */
  void closeConnections();
}
