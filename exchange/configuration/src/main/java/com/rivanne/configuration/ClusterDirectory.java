package com.rivanne.configuration;

import com.rivanne.console.InputException;
import com.rivanne.storage.local.FileStatus;
import com.rivanne.transport.netty.NodeCredential;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** The layout of the directory that {@code --cluster} names. */
public record ClusterDirectory(Path root) {
  /** The base name of the certificate authority's files. */
  public static final String AUTHORITY_NAME = "ca";

  public ClusterDirectory {
    root = root.toAbsolutePath().normalize();
  }

  /** Returns {@code name} if it is safe as a file name and in a certificate. */
  public static String checkName(String name) {
    if (!name.matches("\\p{Alnum}[\\w.-]{0,62}")) {
      throw new InputException(
          "'%s' must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit"
              .formatted(name));
    }
    return name;
  }

  public Path getConfigFile() {
    return root.resolve("cluster.toml");
  }

  public Path getInstrumentFile() {
    return root.resolve("cluster-instruments.csv");
  }

  public Path getCredentialDirectory() {
    return root.resolve("credentials");
  }

  public Path getClientCredentialFile(String clientName) {
    return getCredentialDirectory().resolve(clientName + ".properties");
  }

  /** Returns the client credential that acts for all firms. */
  public Path getOperatorCredentialFile() {
    return getClientCredentialFile(NodeCredential.OPERATOR_NAME);
  }

  public Path getInitialCredentialsFile() {
    return getCredentialDirectory().resolve("initial-clients.toml");
  }

  public Path getNodesDirectory() {
    return root.resolve("nodes");
  }

  /** Returns the bundle of a node or of the operator. */
  public ClusterDirectory getBundle(String name) {
    return new ClusterDirectory(root.resolve("bundles", name));
  }

  public Path getNodeDirectory(String nodeName) {
    return getNodesDirectory().resolve(nodeName);
  }

  public Path getDataDirectory(String nodeName) {
    return getNodeDirectory(nodeName).resolve("data");
  }

  /** Exists from before the node answers status requests until its warm-up has ended. */
  public Path getWarmUpDirectory(String nodeName) {
    return getNodeDirectory(nodeName).resolve("warm-up");
  }

  public Path getLogFile(String nodeName) {
    return getNodeDirectory(nodeName).resolve("node.log");
  }

  /** See {@link IncarnationGuard}. */
  public Path getIncarnationFile(String nodeName) {
    return getNodeDirectory(nodeName).resolve("incarnation");
  }

  public Path getPidFile(String nodeName) {
    return getNodeDirectory(nodeName).resolve("node.pid");
  }

  /** Exists only in a restored cluster; see {@link RestoreRecord}. */
  public Path getRestoreFile() {
    return root.resolve("restore.toml");
  }

  public Path getLayoutFile() {
    return root.resolve(".layout");
  }

  /** Returns the names of the nodes that have a directory here. */
  public List<String> listNodeNames() throws IOException {
    if (!FileStatus.exists(getNodesDirectory())) {
      return List.of();
    }
    return FileStatus.listEntries(getNodesDirectory()).stream()
        .filter(FileStatus::isDirectory)
        .map(path -> path.getFileName().toString())
        .toList();
  }

  public Path getUnformattedMarkerFile() {
    return root.resolve("unformatted");
  }

  /** Returns whether the cluster is new and this machine's data directories are yet to be made. */
  public boolean isUnformatted() {
    return FileStatus.exists(getUnformattedMarkerFile());
  }

  public boolean hasCluster() {
    return FileStatus.exists(getConfigFile());
  }

  /** Returns this directory, or throws {@link InputException} if it holds no cluster. */
  public ClusterDirectory requireCluster() {
    if (!hasCluster()) {
      throw new InputException(
          "no cluster.toml in " + root + "; create a cluster with 'rivanne up' or pass --cluster");
    }
    return this;
  }

  /**
   * Keeps other processes from changing configuration or credentials until the result is closed.
   */
  public Closeable lockFiles() throws IOException {
    return DurableFiles.lockDirectory(DurableFiles.createTopDirectory(root));
  }
}
