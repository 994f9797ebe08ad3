package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.configuration.ClusterDirectory;
import com.rivanne.configuration.ClusterFileReader;
import com.rivanne.configuration.ClusterFileResolver;
import com.rivanne.configuration.Deployment;
import com.rivanne.configuration.TopologyEditor;
import com.rivanne.configuration.security.CertificateFiles;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.console.input.TextFiles;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads revisions of {@code cluster.toml}, and replacements of nodes. The operator sends a new
 * one to every node, and a machine that missed it gets it by polling the ledger nodes, which never
 * change. Every method blocks. Thread-safe.
 */
public final class TopologyReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyReplicator.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration OVERSUBSCRIBED_POLL_INTERVAL = Duration.ofSeconds(5);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final ClusterFileResolver resolver;
  private final OperatorSession session;
  private final List<NodeConfig> ledgerNodes;
  private volatile boolean stopped;
  // Null in an operator's command.
  private volatile @Nullable Role role;
  // Whether the resolver has changes that cluster.toml lacks.
  private volatile boolean hasUnstoredChanges;

  public TopologyReplicator(
      ClusterDirectory directory, ClusterFileResolver resolver, OperatorSession session) {
    this.directory = directory;
    this.resolver = resolver;
    this.session = session;
    ledgerNodes = resolver.getConfig().getNodes(Role.LEDGER);
  }

  /** Answers polls, and stores the revisions that the operator sends. */
  public void startListening(Host host, Role role) {
    this.role = role;
    EventLoop loop = host.getEventLoops().getFirst();
    Executor worker = host.createWorker("topology", WorkerKind.DEDICATED);
    host.listen(
        0,
        ServiceId.TOPOLOGY,
        connection -> {
          boolean isOperator = OperatorAccess.isOperator(connection);
          var handler =
              new WorkerConnection(
                  loop,
                  worker,
                  (request, response) -> answerRequest(request, isOperator).writeTo(response));
          return (source, frame) -> {
            if (isOperator) {
              logChange(source, frame);
            }
            handler.onFrame(source, frame);
          };
        });
  }

  /** Asks one ledger node in each interval, on a new thread, until {@link #stopPolling}. */
  public void startPolling() {
    Duration interval =
        Host.isProcessOversubscribed() ? OVERSUBSCRIBED_POLL_INTERVAL : POLL_INTERVAL;
    Runnable poller =
        () -> {
          for (int index = 0; !stopped; index = (index + 1) % ledgerNodes.size()) {
            LockSupport.parkNanos(interval.toNanos());
            if (!stopped) {
              fetchTopology(List.of(ledgerNodes.get(index)), POLL_TIMEOUT);
            }
            if (hasUnstoredChanges) {
              storeAdoptedChanges();
            }
          }
        };
    Thread.ofPlatform().daemon().name("topology-poller").start(poller);
  }

  /** Stores the latest revision of the ledger nodes, and returns whether a majority answered. */
  public boolean fetchTopology(Duration timeout) {
    return fetchTopology(ledgerNodes, timeout);
  }

  /**
   * Stores the latest revision and replacements of all nodes that answer within {@code timeout},
   * and returns whether any did.
   */
  public boolean fetchFromAllNodes(Duration timeout) throws IOException {
    Map<NodeConfig, Deployment> deployments =
        readDeployments(resolver.getConfig().nodes(), timeout);
    for (Deployment deployment : deployments.values()) {
      storeChanges(deployment, /* includesLocalNodes= */ true);
    }
    return !deployments.isEmpty();
  }

  /** Stores the gateways that were appended to the {@code cluster.toml} of a ledger node. */
  public void fetchAppendedGateways(Duration timeout) throws IOException {
    storeAppendedGateways(readDeployments(ledgerNodes, timeout).values());
  }

  private void storeAppendedGateways(Collection<Deployment> sources) throws IOException {
    for (Deployment source : sources) {
      TopologyEditor.storeAppendedGateways(directory, source);
    }
    resolver.reloadWithAppendedNodes();
  }

  /**
   * Stores the ledger nodes' replacements and appended gateways. Throws if a ledger node has
   * another topology under this directory's revision, unless a majority has this directory's. A
   * change that is based on it would undo a confirmed one.
   */
  public void checkRevision(Duration timeout) throws IOException {
    Map<NodeConfig, Deployment> deployments = readDeployments(ledgerNodes, timeout);
    for (Deployment source : deployments.values()) {
      storeChanges(source, /* includesLocalNodes= */ true);
    }
    storeAppendedGateways(deployments.values());
    Deployment local = resolver.getDeployment();
    deployments.values().removeIf(other -> other.config().revision() != local.config().revision());
    List<String> conflictingNames =
        deployments.entrySet().stream()
            .filter(
                entry ->
                    !entry.getValue().getNodeNames().equals(listKnownNames(local, entry.getValue()))
                        || !entry
                            .getValue()
                            .config()
                            .shardReplicas()
                            .equals(local.config().shardReplicas()))
            .map(entry -> entry.getKey().name())
            .toList();
    if (!conflictingNames.isEmpty() && !isMajority(deployments.size() - conflictingNames.size())) {
      throw new CommandException(
          "revision %d of %s differs from that of %s, so nothing was changed; copy cluster.toml from there, and run the command again"
              .formatted(
                  local.config().revision(),
                  directory.getConfigFile(),
                  String.join(", ", conflictingNames)));
    }
  }

  /**
   * Stores {@code deployment} on every node that answers, and here only once a majority of the
   * ledger nodes has it. A node whose disk fails counts as one that does not answer.
   *
   * @return the error of each node whose disk failed
   */
  public List<String> publishTopology(Deployment deployment) throws IOException {
    var request =
        TopologyMessage.fromDeployment(
            deployment, TopologyEditor.formatRevision(directory, deployment));
    // An added node has no known address yet, and starts from a file that has the revision.
    List<NodeConfig> nodes =
        deployment.config().nodes().stream()
            .filter(node -> resolver.getConfig().findNode(node.id()).isPresent())
            .toList();
    Map<NodeConfig, TopologyMessage> responses = collectResponses(nodes, request, STORE_TIMEOUT);
    List<String> storageErrors = new ArrayList<>();
    responses.forEach(
        (node, response) -> {
          if (response.isStorageFailure()) {
            storageErrors.add(node.name() + " cannot store the revision: " + response.error());
          } else if (!response.error().isEmpty()) {
            throw new CommandException(node.name() + ": " + response.error());
          }
        });
    responses.values().removeIf(TopologyMessage::isStorageFailure);
    long storedCount = ledgerNodes.stream().filter(responses::containsKey).count();
    if (!isMajority(storedCount)) {
      throw new CommandException(
          "no majority of the ledger nodes ("
              + storedCount
              + " of "
              + ledgerNodes.size()
              + ") has stored the change, which may still take effect; run the command again"
              + storageErrors.stream().map(error -> "; " + error).collect(Collectors.joining()));
    }
    storeTopology(deployment);
    return storageErrors;
  }

  /**
   * Omits the gateways that were appended, without a revision, after the nodes of {@code other}.
   */
  private static List<String> listKnownNames(Deployment deployment, Deployment other) {
    return deployment.config().nodes().stream()
        .filter(node -> node.role() != Role.GATEWAY || node.id() < other.addresses().size())
        .map(NodeConfig::name)
        .toList();
  }

  private boolean isMajority(long ledgerNodeCount) {
    return 2 * ledgerNodeCount > ledgerNodes.size();
  }

  /**
   * Returns the {@code cluster.toml} of each of {@code nodes} that answers within {@code timeout}.
   */
  public Map<NodeConfig, Deployment> readDeployments(List<NodeConfig> nodes, Duration timeout)
      throws IOException {
    Map<NodeConfig, Deployment> deployments = new LinkedHashMap<>();
    for (var response : collectResponses(nodes, TopologyMessage.TEXT_REQUEST, timeout).entrySet()) {
      String text = response.getValue().text();
      if (!text.isEmpty()) {
        deployments.put(response.getKey(), ClusterFileReader.parseDeployment(text, directory));
      }
    }
    return deployments;
  }

  /** Omits the nodes that do not answer within {@code timeout}. */
  private Map<NodeConfig, TopologyMessage> collectResponses(
      List<NodeConfig> nodes, TopologyMessage request, Duration timeout) {
    Map<NodeConfig, CompletableFuture<TopologyMessage>> futures = new LinkedHashMap<>();
    nodes.forEach(node -> futures.put(node, sendRequest(node, request, timeout)));
    Map<NodeConfig, TopologyMessage> responses = new LinkedHashMap<>();
    futures.forEach(
        (node, future) -> {
          if (future.handle((_, failure) -> failure == null).join()) {
            responses.put(node, future.join());
          }
        });
    return responses;
  }

  private boolean fetchTopology(List<NodeConfig> sources, Duration timeout) {
    resolver.reloadIfEdited();
    var request = TopologyMessage.fromDeployment(resolver.getDeployment(), "");
    BlockingQueue<Optional<TopologyMessage>> responses = new LinkedBlockingQueue<>();
    for (NodeConfig source : sources) {
      var _ =
          sendRequest(source, request, timeout)
              .whenComplete((response, _) -> responses.add(Optional.ofNullable(response)));
    }
    int missingCount = sources.size() / 2 + 1;
    try {
      for (int remaining = sources.size(); remaining > 0 && missingCount > 0; remaining--) {
        Optional<TopologyMessage> response = responses.take();
        if (response.isPresent()) {
          if (!response.get().text().isEmpty()) {
            applyChanges(ClusterFileReader.parseDeployment(response.get().text(), directory));
          }
          missingCount--;
        }
      }
    } catch (IOException | InputException | StorageException exception) {
      LOGGER.warn("Cannot update cluster.toml: {}", exception.getMessage());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    return missingCount == 0;
  }

  /**
   * A node also uses what it cannot store, unless others rely on its file: on the revision of a
   * ledger node, or on the replacements that a voter has admitted.
   */
  private void applyChanges(Deployment source) throws IOException {
    try {
      // Otherwise "up" on a replaced machine would start a second process as its successor.
      storeChanges(source, /* includesLocalNodes= */ role != null);
    } catch (IOException | StorageException exception) {
      if (role == Role.GATEWAY || role == Role.MATCHING) {
        hasUnstoredChanges = true;
        resolver.adoptRevision(source);
      }
      if (role == Role.GATEWAY) {
        resolver.adoptReplacements(source);
      }
      throw exception;
    }
  }

  private void storeAdoptedChanges() {
    try {
      storeChanges(resolver.getDeployment(), /* includesLocalNodes= */ true);
      hasUnstoredChanges = false;
    } catch (IOException | InputException | StorageException exception) {
      LOGGER.debug("Still cannot update cluster.toml: {}", exception.getMessage());
    }
  }

  /** Ends the thread of {@link #startPolling}. */
  public void stopPolling() {
    stopped = true;
  }

  private static void logChange(Connection connection, ByteReader frame) {
    TopologyMessage request =
        TopologyMessage.readFrom(
            new ByteReader(frame.getArray(), frame.getPosition(), frame.getRemaining()));
    if (!request.text().isEmpty()) {
      OperatorAccess.logAction(connection, "topology", "revision " + request.revision());
    }
  }

  private TopologyMessage answerRequest(ByteReader frame, boolean isOperator) {
    try {
      TopologyMessage request = TopologyMessage.readFrom(frame);
      if (!request.text().isEmpty() && !isOperator) {
        throw new InputException("a change of the topology needs the operator's certificate");
      }
      if (!request.text().isEmpty()) {
        storeTopology(ClusterFileReader.parseDeployment(request.text(), directory));
      }
      Deployment current = resolver.getDeployment();
      var summary = TopologyMessage.fromDeployment(current, "");
      return summary.revision() > request.revision()
              || summary.incarnationHash() != request.incarnationHash()
          ? TopologyMessage.fromDeployment(current, TextFiles.readText(directory.getConfigFile()))
          : summary;
    } catch (IOException | StorageException exception) {
      return TopologyMessage.fromStorageFailure(exception);
    } catch (InputException | MalformedDataException exception) {
      return new TopologyMessage(0, 0, "", String.valueOf(exception.getMessage()));
    }
  }

  /**
   * Stores the revision and the replacements of {@code source} that are later than this
   * directory's.
   */
  private void storeChanges(Deployment source, boolean includesLocalNodes) throws IOException {
    // Without a node's key, this directory cannot start it.
    Predicate<NodeConfig> nodeFilter =
        node ->
            includesLocalNodes
                || !source.getAddresses(node).isLocal()
                || !new CertificateFiles(directory).hasKey(node.name());
    Deployment stored = readStoredDeployment();
    // The many nodes that may share the file need not queue for its lock.
    if (source.config().revision() > stored.config().revision()
        || !TopologyEditor.listLaterReplacements(stored, source, nodeFilter).isEmpty()) {
      TopologyEditor.storeChanges(directory, source, nodeFilter);
      resolver.reloadIfEdited();
    }
  }

  private Deployment readStoredDeployment() throws IOException {
    return hasUnstoredChanges
        ? ClusterFileReader.readDeployment(directory)
        : resolver.getDeployment();
  }

  private void storeTopology(Deployment deployment) throws IOException {
    TopologyEditor.storeTopology(directory, deployment);
    resolver.reloadIfEdited();
  }

  /** The second timeout applies if the session has been closed. */
  private CompletableFuture<TopologyMessage> sendRequest(
      NodeConfig node, TopologyMessage request, Duration timeout) {
    var endpoint = new Endpoint.Service(node.id(), 0, ServiceId.TOPOLOGY);
    return session
        .sendRequest(endpoint, request::writeTo, TopologyMessage::readFrom, timeout)
        .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS);
  }
}
