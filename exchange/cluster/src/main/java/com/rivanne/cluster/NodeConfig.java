package com.rivanne.cluster;

import com.rivanne.replicationapi.Topology;
import com.rivanne.transport.Endpoint;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The identity of a node. Its address is the transport's concern and can change.
 *
 * @param id counts from 0 in order of addition, and is never used again
 */
public record NodeConfig(int id, String name, Role role, int eventLoopCount)
    implements Topology.Node {
  public static final int MAX_EVENT_LOOP_COUNT = 64;

  /** Returns {@code serviceId} on each event loop. */
  public List<Endpoint.Service> listEndpoints(int serviceId) {
    return IntStream.range(0, eventLoopCount)
        .mapToObj(loopIndex -> new Endpoint.Service(id, loopIndex, serviceId))
        .toList();
  }

  @Override
  public int getInitialLoopIndex(int groupId) {
    return groupId == ClusterConfig.LEDGER_GROUP_ID ? 0 : groupId % eventLoopCount;
  }
}
