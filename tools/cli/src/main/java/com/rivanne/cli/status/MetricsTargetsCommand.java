package com.rivanne.cli.status;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.Listener;
import com.rivanne.configuration.NodeAddresses;
import com.rivanne.console.ExitCode;
import com.rivanne.console.output.JsonOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** {@code rivanne metrics-targets}. */
@Command(
    name = "metrics-targets",
    description = "Print the nodes' metrics addresses as a Prometheus target file.")
public final class MetricsTargetsCommand extends ClusterCommand {
  private record TargetGroup(List<String> targets, Map<String, String> labels) {}

  @Override
  public Integer call() throws IOException {
    Deployment deployment = ClusterFileReader.readDeployment(getClusterDirectory());
    List<TargetGroup> groups = new ArrayList<>();
    for (NodeConfig node : deployment.config().nodes()) {
      NodeAddresses.Port port = deployment.getAddresses(node).listeners().get(Listener.METRICS);
      if (port != null) {
        groups.add(
            new TargetGroup(
                List.of(port.advertised().toString()), Map.of("instance", node.name())));
      }
    }
    JsonOutput.printDocument(getOut(), groups);
    return ExitCode.SUCCESS;
  }
}
