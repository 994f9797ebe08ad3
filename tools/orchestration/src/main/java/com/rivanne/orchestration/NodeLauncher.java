package com.rivanne.orchestration;

import com.rivanne.cluster.NodeConfig;
import java.io.IOException;

/** Creates the process of a node. */
@FunctionalInterface
public interface NodeLauncher {
  Process launchNode(NodeConfig node) throws IOException;
}
