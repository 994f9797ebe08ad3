package com.rivanne.cli.security;

import com.rivanne.cli.common.ClusterCommand;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.configuration.PidFile;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.CommandException;
import com.rivanne.console.ExitCode;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import com.rivanne.deployment.security.CertificateAuthority;
import com.rivanne.operator.OperatorSession;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.server.CertificateService;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(5);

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
    // First, because the nodes refuse an operator whose certificate has expired.
    if (names.isEmpty() || names.contains(NodeCredential.OPERATOR_NAME)) {
      renewCertificate(ClusterFileReader.readDeployment(directory), NodeCredential.OPERATOR_NAME);
      updateOperatorBundle(directory);
    }
    List<String> failures;
    try (OperatorConnection connection = OperatorConnection.open(directory)) {
      connection.getTopology().fetchAppendedGateways(TOPOLOGY_TIMEOUT);
      Deployment deployment = connection.getDeployment();
      failures = renewNodes(connection.getSession(), deployment, selectNodes(deployment));
    }
    if (!failures.isEmpty()) {
      throw new CommandException(
          "these nodes still have their old certificates; repeat this command, or copy credentials/NODE.crt to their machines:\n  "
              + String.join("\n  ", failures));
    }
    getErr().println("Renewed for " + dayCount + " days");
    return ExitCode.SUCCESS;
  }

  private void updateOperatorBundle(ClusterDirectory directory) throws IOException {
    String name = NodeCredential.OPERATOR_NAME;
    var bundleFiles = new CertificateFiles(directory.getBundle(name));
    if (bundleFiles.hasCertificate(name)) {
      DurableFiles.writePrivateFile(
          bundleFiles.getCertificateFile(name),
          TextFiles.readText(new CertificateFiles(directory).getCertificateFile(name)));
      getErr()
          .println(
              "Updated the operator's bundle; copy its credentials/operator.crt to each copy of that bundle");
    }
  }

  private List<NodeConfig> selectNodes(Deployment deployment) {
    return names.isEmpty()
        ? deployment.config().nodes()
        : names.stream()
            .filter(name -> !name.equals(NodeCredential.OPERATOR_NAME))
            .distinct()
            .map(deployment::getNode)
            .toList();
  }

  /**
   * Returns one line for each node that has not got its certificate. A running node reports its
   * key, because this directory lacks that of a node that another directory has added.
   */
  private List<String> renewNodes(
      OperatorSession session, Deployment deployment, List<NodeConfig> nodes) throws IOException {
    ClusterDirectory directory = getClusterDirectory();
    var files = new CertificateFiles(directory);
    Map<NodeConfig, CompletableFuture<X509Certificate>> responses = new LinkedHashMap<>();
    for (NodeConfig node : nodes) {
      if (files.hasCertificate(node.name())) {
        renewCertificate(deployment, node.name());
      }
      responses.put(node, CertificateService.fetchCertificate(session, node));
    }
    for (var response : responses.entrySet()) {
      NodeConfig node = response.getKey();
      if (awaitSuccess(response.getValue())) {
        PublicKey key = response.getValue().join().getPublicKey();
        byte[] certificate =
            CertificateAuthority.signKey(
                directory, deployment, node.name(), key, Duration.ofDays(dayCount));
        response.setValue(CertificateService.sendCertificate(session, node, certificate));
      }
    }
    List<String> failures = new ArrayList<>();
    responses.forEach(
        (node, response) -> {
          if (!awaitSuccess(response)
              && !(files.hasCertificate(node.name()) && readsFileAtStart(deployment, node))) {
            failures.add(String.valueOf(response.exceptionNow().getMessage()));
          }
        });
    return failures;
  }

  private static boolean awaitSuccess(CompletableFuture<?> response) {
    return response.handle((_, failure) -> failure == null).join();
  }

  /** Returns whether {@code node} is stopped and starts from this cluster directory. */
  private boolean readsFileAtStart(Deployment deployment, NodeConfig node) {
    ClusterDirectory directory = getClusterDirectory();
    return deployment.getAddresses(node).mayBeLocal()
        && (directory.isUnformatted() || FileStatus.exists(directory.getNodeDirectory(node.name())))
        && PidFile.findProcessId(directory, node.name()).isEmpty();
  }

  private void renewCertificate(Deployment deployment, String name) throws IOException {
    CertificateAuthority.renewCertificate(
        getClusterDirectory(), deployment, name, Duration.ofDays(dayCount));
  }
}
