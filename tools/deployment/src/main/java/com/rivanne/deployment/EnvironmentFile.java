package com.rivanne.deployment;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.deployment.planning.Machine;
import java.io.IOException;

/** Writes {@code node.env}, which the systemd unit requires in the directory of one node. */
public final class EnvironmentFile {
  private EnvironmentFile() {}

  public static void writeFile(ClusterDirectory directory, Deployment deployment, NodeConfig node)
      throws IOException {
    long hostNodeCount =
        deployment.config().nodes().stream()
            .filter(other -> getHost(deployment, other).equals(getHost(deployment, node)))
            .count();
    DurableFiles.writeFile(
        directory.root().resolve("node.env"),
        """
        # The environment of rivanne@%s.service.
        RIVANNE_JAVA_OPTIONS="%s"
        """
            .formatted(
                node.name(), String.join(" ", Machine.getDeployedJvmOptions(node, hostNodeCount))));
  }

  private static String getHost(Deployment deployment, NodeConfig node) {
    return deployment.getAddresses(node).nodePort().advertised().host();
  }
}
