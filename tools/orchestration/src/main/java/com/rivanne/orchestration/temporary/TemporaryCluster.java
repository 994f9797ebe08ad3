package com.rivanne.orchestration.temporary;

import com.rivanne.client.ClientCredential;
import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileWriter;
import com.rivanne.configuration.Deployment;
import com.rivanne.deployment.planning.Machine;
import com.rivanne.operator.OperatorSession;
import com.rivanne.operator.status.ClusterStatus;
import com.rivanne.operator.status.StatusCollector;
import com.rivanne.orchestration.ClusterSetup;
import com.rivanne.orchestration.ClusterStarter;
import com.rivanne.orchestration.NodeProcesses;
import com.rivanne.orchestration.OperatorConnection;
import com.rivanne.orchestration.TopologyChange;
import com.rivanne.storage.local.InjectedSyncDelay;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.apache.commons.io.file.PathUtils;

/**
 * A local cluster of real node processes that ends with its owner, for the demo and for fault
 * injection. {@link #close} kills the nodes and deletes the directory, and so does an exit of this
 * JVM. If this JVM is killed instead, the nodes exit by themselves. Thread-safe.
 */
public final class TemporaryCluster implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration TOPOLOGY_TIMEOUT = Duration.ofSeconds(2);
  // On few cores, a short run ends before the optimizing compiler pays off; see
  // journal/decisions/testing/system-tests.md.
  private static final int MAX_CORES_WITHOUT_OPTIMIZER = 4;

  private final Deployment deployment;
  private final Links links;
  private final ClusterDirectory directory;
  private final ProxyNetwork network;
  private final ChildProcesses processes = new ChildProcesses(this::createProcess);
  private final Thread shutdownHook = new Thread(this::deleteCluster, "rivanne-cleanup");
  private final OperatorConnection connection;

  /** How the nodes reach each other. */
  public enum Links {
    DIRECT,
    /** Through proxies in this JVM, which cost CPU time and allow partitions. */
    PROXIED
  }

  /**
   * Creates and formats the cluster in a new subdirectory of {@code parentDirectory}, but starts no
   * node.
   */
  public TemporaryCluster(Path parentDirectory, Deployment deployment, Links links)
      throws IOException {
    this.deployment = deployment;
    this.links = links;
    network = new ProxyNetwork(deployment);
    directory = new ClusterDirectory(Files.createTempDirectory(parentDirectory, "rivanne-"));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    createFiles();
    connection = OperatorConnection.open(directory);
  }

  /** Returns the directory that commands take as {@code --cluster}. */
  public ClusterDirectory getDirectory() {
    return directory;
  }

  public ClusterConfig getConfig() {
    return deployment.config();
  }

  /** Returns the deployment with which the cluster was created. */
  public Deployment getDeployment() {
    return deployment;
  }

  public OperatorSession getOperatorSession() {
    return connection.getSession();
  }

  /** Returns the client credential that acts for all firms. */
  public ClientCredential readClientCredential() throws IOException {
    return ClientCredential.load(directory.getOperatorCredentialFile());
  }

  public ProxyNetwork getNetwork() {
    if (links != Links.PROXIED) {
      throw new IllegalStateException("partitions need links=PROXIED, found " + links);
    }
    return network;
  }

  /** Reports a node that does not answer within {@code timeout}, such as a paused one, as down. */
  public ClusterStatus collectStatus(Duration timeout) {
    return new StatusCollector(getOperatorSession(), timeout).collectStatus().join();
  }

  /** Starts every stopped node, and returns once all are up and epochs settle. */
  public void startUntilReady() throws IOException, InterruptedException {
    createStarter(getConfig().nodes()).startUntilReady(START_TIMEOUT);
  }

  /** Starts those of {@code nodes} that are stopped, and returns once they listen. */
  public void startNodes(List<NodeConfig> nodes) throws IOException, InterruptedException {
    createStarter(nodes).startUntilListening(START_TIMEOUT);
  }

  /** Starts {@code node} if it is stopped, without waiting for it. */
  public void launchNode(NodeConfig node) throws IOException {
    processes.launchNode(node);
  }

  /** Sends SIGKILL to all of {@code nodes} that run, and then waits until they have exited. */
  public void killNodes(Collection<NodeConfig> nodes) {
    processes.killNodes(nodes);
  }

  /** Sends SIGTERM to {@code node}, and waits until it has exited. */
  public void terminateNode(NodeConfig node) {
    processes.stopNodes(List.of(node), Process::destroy);
  }

  /** Starts to move replicas. Returns false if too few ledger nodes answer. */
  public boolean tryPlaceShards(List<List<Integer>> shardReplicas) throws IOException {
    if (!connection.getTopology().fetchTopology(TOPOLOGY_TIMEOUT)) {
      return false;
    }
    new TopologyChange(connection, new PrintWriter(Writer.nullWriter()))
        .publishRevision(connection.getDeployment().withShardReplicas(shardReplicas));
    return true;
  }

  public void pauseNode(NodeConfig node) throws IOException, InterruptedException {
    processes.pauseNode(node);
  }

  public void resumeNode(NodeConfig node) throws IOException, InterruptedException {
    processes.sendSignal(node, "CONT");
  }

  /** Gives {@code node} a tenth of its CPU time, until the returned process is destroyed. */
  public Process throttleCpu(NodeConfig node) throws IOException {
    return processes.throttleCpu(node);
  }

  /** Adds {@code delayMs} to each sync of the log of {@code node}, also after a restart. */
  public void setSyncDelay(NodeConfig node, int delayMs) throws IOException {
    Files.write(getSyncDelayFile(node), new byte[delayMs]);
  }

  private Path getSyncDelayFile(NodeConfig node) {
    return directory.getNodeDirectory(node.name()).resolve("sync-delay");
  }

  /** Kills {@code node} and empties its data directory. */
  public void wipeNode(NodeConfig node) throws IOException {
    killNodes(List.of(node));
    PathUtils.deleteDirectory(directory.getDataDirectory(node.name()));
  }

  /** Returns the nodes that exited by themselves. They start again only after being killed. */
  public List<NodeConfig> findCrashedNodes() {
    return processes.findCrashedNodes();
  }

  @Override
  public void close() {
    connection.close();
    deleteCluster();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException exception) {
      // The JVM is exiting, and the hook has nothing left to do.
    }
  }

  private synchronized void createFiles() throws IOException {
    new ClusterSetup(directory).createCluster(deployment);
    if (links == Links.PROXIED) {
      for (NodeConfig node : getConfig().nodes()) {
        ClusterDirectory view = getView(node);
        Files.createDirectories(view.root());
        Files.createSymbolicLink(view.getNodesDirectory(), directory.getNodesDirectory());
        Files.createSymbolicLink(view.getCredentialDirectory(), directory.getCredentialDirectory());
        ClusterFileWriter.writeDeployment(view, network.startProxies(node));
      }
    }
  }

  /** Behind proxies, each node reads its own {@code cluster.toml} and shares all other files. */
  private ClusterDirectory getView(NodeConfig node) {
    return links == Links.PROXIED
        ? new ClusterDirectory(directory.root().resolve("views").resolve(node.name()))
        : directory;
  }

  private ClusterStarter createStarter(List<NodeConfig> nodes) {
    PrintWriter progress = new PrintWriter(Writer.nullWriter());
    return new ClusterStarter(directory, connection, processes, nodes, progress);
  }

  private Process createProcess(NodeConfig node) throws IOException {
    String ownerOption = "--owner-pid=" + ProcessHandle.current().pid();
    // Its nodes restart often, and touching a large heap would dominate each start.
    List<String> jvmOptions =
        new ArrayList<>(List.of("-Xms256m", "-Xmn128m", "-XX:-AlwaysPreTouch"));
    if (links == Links.PROXIED) {
      jvmOptions.add("-D" + InjectedSyncDelay.FILE_PROPERTY + "=" + getSyncDelayFile(node));
    }
    if (Machine.detectResources().coreCount() <= MAX_CORES_WITHOUT_OPTIMIZER) {
      jvmOptions.add("-XX:TieredStopAtLevel=1");
    }
    return new NodeProcesses(getView(node))
        .startNode(node, deployment, jvmOptions, List.of(ownerOption));
  }

  private synchronized void deleteCluster() {
    processes.shutDown();
    try {
      network.closeProxies();
      if (Files.exists(directory.root())) {
        PathUtils.deleteDirectory(directory.root());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
