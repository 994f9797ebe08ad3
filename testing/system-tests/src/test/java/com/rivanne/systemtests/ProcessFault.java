package com.rivanne.systemtests;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.orchestration.temporary.TemporaryCluster;
import java.io.IOException;
import java.util.List;

/** The ways in which a process stops answering. */
enum ProcessFault {
  /** Peers see its connections close, and it restarts from its disk. */
  KILL,
  /** Peers see only silence, and it resumes with stale state. */
  PAUSE;

  /** Stops {@code nodes} until the result is closed. */
  AutoCloseable injectInto(TemporaryCluster cluster, List<NodeConfig> nodes)
      throws IOException, InterruptedException {
    if (this == KILL) {
      cluster.killNodes(nodes);
      return () -> cluster.startNodes(nodes);
    }
    for (NodeConfig node : nodes) {
      cluster.pauseNode(node);
    }
    return () -> {
      for (NodeConfig node : nodes) {
        cluster.resumeNode(node);
      }
    };
  }
}
