package com.rivanne.configuration.security;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.DurableFiles;
import com.rivanne.console.input.TomlTable;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.IOException;
import java.util.List;

/**
 * The two credentials that exist before a cluster first runs. A file gives their hashes to the
 * ledger nodes, whose first leader issues them. It has no effect afterwards.
 */
public final class InitialCredentials {
  /** The read-only credential for all firms. */
  public static final String DASHBOARD_NAME = "dashboard";

  private static final int VERSION = 1;
  private static final List<String> NAMES = List.of(NodeCredential.OPERATOR_NAME, DASHBOARD_NAME);

  private InitialCredentials() {}

  /** Creates the tokens of a new cluster, or else updates the gateways in their files. */
  public static void writeFiles(ClusterDirectory directory, Deployment deployment)
      throws IOException {
    var files = new CredentialFiles(directory, deployment);
    if (!directory.isUnformatted() || FileStatus.exists(directory.getInitialCredentialsFile())) {
      for (String name : NAMES) {
        files.refreshFile(directory.getClientCredentialFile(name));
      }
      return;
    }
    var content = new StringBuilder("# The SHA-256 of the tokens with which the ledger starts.\n");
    content.append("version = " + VERSION + "\n");
    for (String name : NAMES) {
      String token = CredentialFiles.generateToken();
      files.writeFile(name, token);
      content.append("%s = \"%s\"\n".formatted(name, Credential.hashText(token)));
    }
    DurableFiles.writePrivateFile(directory.getInitialCredentialsFile(), content.toString());
  }

  public static List<Credential> readCredentials(ClusterDirectory directory) throws IOException {
    TomlTable root = TomlTable.readFile(directory.getInitialCredentialsFile(), VERSION);
    root.allowKeys("version", NodeCredential.OPERATOR_NAME, DASHBOARD_NAME);
    return NAMES.stream()
        .map(
            name ->
                new Credential(
                    name,
                    root.parseString(name, Credential::checkHash),
                    ClusterConfig.ALL_FIRMS,
                    name.equals(DASHBOARD_NAME)))
        .toList();
  }
}
