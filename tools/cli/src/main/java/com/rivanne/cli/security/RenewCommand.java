package com.rivanne.cli.security;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.Deployment;
import com.rivanne.deployment.PidFile;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.server.CertificateService;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code rivanne renew}. */
@Command(
    name = "renew",
    description = {
      "Renew certificates, and install them on running nodes.",
      "Open connections continue."
    })
public final class RenewCommand extends ClusterCommand {
  private static final int MAX_DAY_COUNT = (int) CertificateAuthority.VALIDITY.toDays();

  @Parameters(paramLabel = "NAME", description = "Nodes, or 'operator' (default: all of them).")
  List<String> names = new ArrayList<>();

  @Option(
      names = "--days",
      paramLabel = "N",
      description = "The validity from now (default: 3650).")
  int dayCount = MAX_DAY_COUNT;

  @Override
  public Integer call() throws IOException {
    if (dayCount < 1 || dayCount > MAX_DAY_COUNT) {
      throw new InputException("--days " + dayCount + " is outside 1.." + MAX_DAY_COUNT);
    }
    ClusterDirectory directory = getClusterDirectory();
    Deployment deployment = ClusterFileReader.readDeployment(directory);
    List<NodeConfig> nodes =
        names.isEmpty()
            ? deployment.config().nodes()
            : names.stream()
                .filter(name -> !name.equals(NodeCredential.OPERATOR_NAME))
                .map(deployment::getNode)
                .toList();
    // First, because the nodes refuse an operator whose certificate has expired.
    if (names.isEmpty() || names.contains(NodeCredential.OPERATOR_NAME)) {
      renewCertificate(deployment, NodeCredential.OPERATOR_NAME);
    }
    List<String> failures = renewNodes(deployment, nodes);
    if (!failures.isEmpty()) {
      throw new CommandException(
          "these nodes still have their old certificates; repeat this command, or copy credentials/NODE.crt to their machines:\n  "
              + String.join("\n  ", failures));
    }
    getErr().println("Renewed for " + dayCount + " days");
    return ExitCode.SUCCESS;
  }

  /** Returns one line for each node that has not got its certificate. */
  private List<String> renewNodes(Deployment deployment, List<NodeConfig> nodes)
      throws IOException {
    List<String> failures = new ArrayList<>();
    try (OperatorConnection connection = OperatorConnection.open(getClusterDirectory())) {
      Map<NodeConfig, CompletableFuture<?>> responses = new LinkedHashMap<>();
      for (NodeConfig node : new LinkedHashSet<>(nodes)) {
        responses.put(
            node,
            CertificateService.sendCertificate(
                connection.getSession(), node, renewCertificate(deployment, node.name())));
      }
      responses.forEach(
          (node, response) -> {
            try {
              response.join();
            } catch (CompletionException exception) {
              if (!readsFileAtStart(deployment, node)) {
                failures.add(String.valueOf(response.exceptionNow().getMessage()));
              }
            }
          });
    }
    return failures;
  }

  /** Returns whether {@code node} is stopped and starts from this cluster directory. */
  private boolean readsFileAtStart(Deployment deployment, NodeConfig node) {
    ClusterDirectory directory = getClusterDirectory();
    return deployment.getAddresses(node).mayBeLocal()
        && (directory.isUnformatted() || FileStatus.exists(directory.getNodeDirectory(node.name())))
        && PidFile.findProcessId(directory, node.name()).isEmpty();
  }

  private byte[] renewCertificate(Deployment deployment, String name) throws IOException {
    return CertificateAuthority.renewCertificate(
        getClusterDirectory(), deployment, name, Duration.ofDays(dayCount));
  }
}
