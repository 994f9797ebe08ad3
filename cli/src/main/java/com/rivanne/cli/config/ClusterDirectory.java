package com.rivanne.cli.config;

import com.rivanne.cli.InputException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The layout of the directory that {@code --cluster} names. */
public record ClusterDirectory(Path root) {
  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  public Path getConfigFile() {
    return root.resolve("cluster.toml");
  }

  public Path getInstrumentFile() {
    return root.resolve("instruments.csv");
  }

  public Path getCredentialDirectory() {
    return root.resolve("credentials");
  }

  /** Returns the client credential that acts for all firms. */
  public Path getOperatorCredentialFile() {
    return getCredentialDirectory().resolve("operator.properties");
  }

  public Path getNodeDirectory(String nodeName) {
    return root.resolve("nodes").resolve(nodeName);
  }

  public Path getDataDirectory(String nodeName) {
    return getNodeDirectory(nodeName).resolve("data");
  }

  public Path getLogFile(String nodeName) {
    return getNodeDirectory(nodeName).resolve("node.log");
  }

  public boolean hasCluster() {
    return Files.exists(getConfigFile());
  }

  /** Returns this directory, or throws {@link InputException} if it holds no cluster. */
  public ClusterDirectory requireCluster() {
    if (!hasCluster()) {
      throw new InputException(
          "no cluster.toml in " + root + "; create a cluster with 'rivanne up' or pass --cluster");
    }
    return this;
  }
}
