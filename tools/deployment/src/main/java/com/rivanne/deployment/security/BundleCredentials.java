package com.rivanne.deployment.security;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.security.InitialCredentials;
import com.rivanne.transport.netty.NodeCredential;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Lists the files of a cluster's credential directory that one node or the operator may have. */
public final class BundleCredentials {
  private BundleCredentials() {}

  public static List<Path> listNodeFiles(ClusterDirectory directory, NodeConfig node) {
    List<Path> files = listIdentityFiles(directory, node.name());
    if (node.role() == Role.LEDGER) {
      files.add(directory.getInitialCredentialsFile());
    }
    return files;
  }

  public static List<Path> listOperatorFiles(ClusterDirectory directory) {
    List<Path> files = listIdentityFiles(directory, NodeCredential.OPERATOR_NAME);
    files.add(directory.getOperatorCredentialFile());
    files.add(directory.getClientCredentialFile(InitialCredentials.DASHBOARD_NAME));
    return files;
  }

  private static List<Path> listIdentityFiles(ClusterDirectory directory, String name) {
    return new ArrayList<>(
        Stream.of(ClusterDirectory.AUTHORITY_NAME + ".crt", name + ".key", name + ".crt")
            .map(directory.getCredentialDirectory()::resolve)
            .toList());
  }
}
