package com.rivanne.operator;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.GroupNames;
import com.rivanne.cluster.Role;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends idempotent requests to some replicas of one Raft group. It stays with the replica that
 * answered last, and tries the others in turn when that one fails. Thread-safe.
 */
public final class GroupCaller {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  // Lets a call outlast a silent minority of five replicas, and an election.
  private static final int ATTEMPTS_PER_TIMEOUT = 4;

  private final OperatorSession session;
  private final String groupName;
  private final int groupId;
  private final int serviceId;
  private final Function<ClusterConfig, List<Integer>> nodeSelector;
  private final Duration timeout;
  private volatile int preferredIndex;

  /** Follows {@code shard} to whichever nodes have its replicas. */
  public GroupCaller(OperatorSession session, int shard, int serviceId, Duration timeout) {
    this(session, shard, serviceId, config -> listShardNodes(config, shard), timeout);
  }

  public GroupCaller(
      OperatorSession session,
      int groupId,
      int serviceId,
      List<Integer> nodeIds,
      Duration timeout) {
    this(session, groupId, serviceId, _ -> nodeIds, timeout);
  }

  private GroupCaller(
      OperatorSession session,
      int groupId,
      int serviceId,
      Function<ClusterConfig, List<Integer>> nodeSelector,
      Duration timeout) {
    this.groupId = groupId;
    this.serviceId = serviceId;
    this.nodeSelector = nodeSelector;
    this.session = session;
    this.timeout = timeout;
    groupName = GroupNames.getDisplayName(groupId);
  }

  /**
   * Returns the first usable response, or fails with {@link OperatorException} after the timeout.
   *
   * @param decoder throws {@link UnusableResponseException} to have another attempt made
   */
  public <T> CompletableFuture<T> sendRequest(
      Consumer<ByteWriter> encoder, Function<ByteReader, T> decoder) {
    Call<T> call = new Call<>(encoder, decoder);
    call.startRound(preferredIndex);
    return call.result;
  }

  /** Completes after {@code delay}, on the session's event loop. */
  public CompletableFuture<Void> waitFor(Duration delay) {
    return AsyncLoop.waitFor(session.getEventLoop(), delay);
  }

  /** The configured nodes come first. A shard that is moving may still be on any other. */
  private static List<Integer> listShardNodes(ClusterConfig config, int shard) {
    Set<Integer> nodeIds = new LinkedHashSet<>(config.getReplicaNodeIds(shard));
    if (config.revision() > 0) {
      config.getNodes(Role.MATCHING).forEach(node -> nodeIds.add(node.id()));
    }
    return List.copyOf(nodeIds);
  }

  private List<Endpoint.Service> listEndpoints() {
    ClusterConfig config = session.getConfig();
    return nodeSelector.apply(config).stream()
        .map(nodeId -> config.getEndpoint(nodeId, groupId, serviceId))
        .toList();
  }

  private final class Call<T> {
    private final CompletableFuture<T> result = new CompletableFuture<>();
    private final long startTimeNs = session.getEventLoop().getTimeNs();
    private final Map<Integer, String> failuresByIndex = new TreeMap<>();
    private final Consumer<ByteWriter> encoder;
    private final Function<ByteReader, T> decoder;
    // Indexes into endpoints: those that this round has yet to try, and those that have refused.
    private final Deque<Integer> pendingIndexes = new ArrayDeque<>();
    private final Deque<Integer> refusingIndexes = new ArrayDeque<>();
    private List<Endpoint.Service> endpoints = List.of();
    private long attemptStartTimeNs;

    Call(Consumer<ByteWriter> encoder, Function<ByteReader, T> decoder) {
      this.encoder = encoder;
      this.decoder = decoder;
    }

    void startRound(int firstIndex) {
      endpoints = listEndpoints();
      refusingIndexes.clear();
      for (int offset = 0; offset < endpoints.size(); offset++) {
        pendingIndexes.add((firstIndex + offset) % endpoints.size());
      }
      startAttempt();
    }

    private void startAttempt() {
      int index = pendingIndexes.remove();
      attemptStartTimeNs = session.getEventLoop().getTimeNs();
      var _ =
          session
              .sendRequest(
                  endpoints.get(index), encoder, decoder, timeout.dividedBy(ATTEMPTS_PER_TIMEOUT))
              .whenComplete((response, failure) -> onAttemptEnd(index, response, failure));
    }

    private void onAttemptEnd(int index, T response, @Nullable Throwable failure) {
      switch (failure) {
        case null -> {
          preferredIndex = index;
          result.complete(response);
        }
        case UnusableResponseException unusable -> {
          String nodeName = session.getConfig().getNodeName(endpoints.get(index).nodeId());
          refusingIndexes.add(index);
          retryAfterFailure(index, nodeName + ": " + unusable.getMessage());
        }
        case ArchivedException archived -> result.completeExceptionally(archived);
        case OperatorException unanswered -> {
          requeueOutdatedRefusals();
          retryAfterFailure(index, String.valueOf(unanswered.getMessage()));
        }
        default -> result.completeExceptionally(failure);
      }
    }

    /** A replica that refused may have been elected during the wait for a silent node. */
    private void requeueOutdatedRefusals() {
      if (session.getEventLoop().getTimeNs() - attemptStartTimeNs >= RETRY_DELAY.toNanos()) {
        refusingIndexes.reversed().forEach(pendingIndexes::addFirst);
        refusingIndexes.clear();
      }
    }

    private void retryAfterFailure(int index, String description) {
      failuresByIndex.put(index, description);
      EventLoop loop = session.getEventLoop();
      if (!pendingIndexes.isEmpty()) {
        startAttempt();
      } else if (loop.getTimeNs() - startTimeNs < timeout.toNanos()) {
        loop.schedule(RETRY_DELAY.toNanos(), () -> startRound(index + 1));
      } else {
        result.completeExceptionally(
            new OperatorException(
                "cannot read "
                    + groupName
                    + " ("
                    + String.join("; ", failuresByIndex.values())
                    + ")"));
      }
    }
  }
}
