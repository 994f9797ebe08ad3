package com.rivanne.server;

import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.console.CommandException;
import com.rivanne.console.InputException;
import com.rivanne.deployment.ClusterDirectory;
import com.rivanne.deployment.ClusterFileReader;
import com.rivanne.deployment.ClusterFileResolver;
import com.rivanne.deployment.Deployment;
import com.rivanne.deployment.TopologyEditor;
import com.rivanne.operator.OperatorSession;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.storage.StorageException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import com.rivanne.transport.WorkerKind;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads revisions of {@code cluster.toml}. The operator sends a new one to every node, and a
 * machine that missed it gets it by polling the ledger nodes, which never change. Every method
 * blocks. Thread-safe.
 */
public final class TopologyReplicator {
  private static final Logger LOGGER = LoggerFactory.getLogger(TopologyReplicator.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final ClusterFileResolver resolver;
  private final OperatorSession session;
  private final List<NodeConfig> ledgerNodes;
  private volatile boolean stopped;

  public TopologyReplicator(
      ClusterDirectory directory, ClusterFileResolver resolver, OperatorSession session) {
    this.directory = directory;
    this.resolver = resolver;
    this.session = session;
    ledgerNodes = resolver.getConfig().getNodes(Role.LEDGER);
  }

  /** Answers polls, and stores the revisions that the operator sends. */
  public void startListening(Host host) {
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

  /** Asks one ledger node each second, on a new thread, until {@link #stopPolling}. */
  public void startPolling() {
    Runnable poller =
        () -> {
          for (int index = 0; !stopped; index = (index + 1) % ledgerNodes.size()) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            if (!stopped) {
              fetchTopology(List.of(ledgerNodes.get(index)), POLL_TIMEOUT);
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
   * Stores {@code deployment} here and on every node that answers, a majority of the ledger's
   * included.
   */
  public void publishTopology(Deployment deployment) throws IOException {
    storeTopology(deployment);
    var request =
        new TopologyMessage(
            deployment.config().revision(), Files.readString(directory.getConfigFile()), "");
    Map<NodeConfig, CompletableFuture<TopologyMessage>> responses = new LinkedHashMap<>();
    deployment
        .config()
        .nodes()
        .forEach(node -> responses.put(node, sendRequest(node, request, STORE_TIMEOUT)));
    responses
        .values()
        .removeIf(response -> response.handle((_, failure) -> failure != null).join());
    responses.forEach(
        (node, response) -> {
          if (!response.join().error().isEmpty()) {
            throw new CommandException(node.name() + ": " + response.join().error());
          }
        });
    long storedCount = ledgerNodes.stream().filter(responses::containsKey).count();
    if (2 * storedCount <= ledgerNodes.size()) {
      throw new CommandException(
          "no majority of the ledger nodes ("
              + storedCount
              + " of "
              + ledgerNodes.size()
              + ") has stored the change, which may still take effect; run the command again");
    }
  }

  private boolean fetchTopology(List<NodeConfig> sources, Duration timeout) {
    resolver.reloadIfEdited();
    var request = new TopologyMessage(resolver.getConfig().revision(), "", "");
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
          storeText(response.get().text());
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
      storeText(request.text());
      int revision = resolver.getConfig().revision();
      return new TopologyMessage(
          revision,
          revision > request.revision() ? Files.readString(directory.getConfigFile()) : "",
          "");
    } catch (IOException | InputException | MalformedDataException | StorageException exception) {
      return new TopologyMessage(0, "", String.valueOf(exception.getMessage()));
    }
  }

  private void storeText(String text) throws IOException {
    if (!text.isEmpty()) {
      storeTopology(ClusterFileReader.parseDeployment(text, directory));
    }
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
