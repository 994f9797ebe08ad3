package com.rivanne.node.status;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.status.Activity;
import com.rivanne.cluster.status.GroupStatus;
import com.rivanne.cluster.status.NodeStatus;
import com.rivanne.cluster.status.StatusRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.replication.host.NodeReplicas;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.Host;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link ServiceId#STATUS} on loop 0. A request visits every event loop in turn, so a node
 * with a stuck loop does not answer.
 */
public final class StatusService {
  private final long processId;
  private final long startTimeNs;
  private final int shardCount;
  private final List<EventLoop> loops;
  // Each element is owned by the loop with its index.
  private final @Nullable StatusSource[] sources;
  private volatile @Nullable NodeReplicas replicas;

  /** Starts to listen. The node counts as started once every loop has a source. */
  public StatusService(Host host, int shardCount) {
    this.shardCount = shardCount;
    processId = host.getProcessId();
    loops = host.getEventLoops();
    startTimeNs = loops.getFirst().getTimeNs();
    sources = new @Nullable StatusSource[loops.size()];
    host.listen(0, ServiceId.STATUS, _ -> new Session());
  }

  /** Returns the node's replicas, or null on a gateway and while the disk is being read. */
  public @Nullable NodeReplicas getReplicas() {
    return replicas;
  }

  public void setReplicas(NodeReplicas replicas) {
    this.replicas = replicas;
  }

  /** Call on the loop {@code loopIndex}. */
  public void setSource(int loopIndex, StatusSource source) {
    sources[loopIndex] = source;
  }

  /** Returns the replicas of the loop {@code loopIndex}, if it has started. Call on that loop. */
  public List<GroupStatus> getGroups(int loopIndex) {
    StatusSource source = sources[loopIndex];
    return source == null ? List.of() : source.getGroups();
  }

  /** Has one request in progress at most, which hands the collections from loop to loop. */
  private final class Session implements ConnectionHandler {
    private final Map<Integer, GroupStatus> groups = new TreeMap<>();
    private final Set<Integer> unreachableShards = new TreeSet<>();
    private final Set<Integer> frozenShards = new TreeSet<>();
    private Activity activity = new Activity(0);
    private boolean started;
    private boolean closedToClients;
    private boolean ledgerUnreachable;
    private boolean spaceLow;
    private boolean nearHeapLimit;
    private boolean downloadExceedsSpace;
    private boolean slow;
    private @Nullable String lateStep;
    private String zoneRulesVersion = "";
    private int tradingDay;
    private boolean collecting;

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      StatusRequest request = StatusRequest.readFrom(frame);
      if (request != StatusRequest.GET_STATUS) {
        OperatorAccess.requireOperator(connection, request.name());
        OperatorAccess.logAction(connection, request.name().toLowerCase(Locale.ROOT), "");
      }
      if (collecting || connection.getQueuedBytes() > Connection.MAX_FRAME_BYTES) {
        throw new MalformedDataException("a status request must wait for the previous response");
      }
      collecting = true;
      started = true;
      ledgerUnreachable = false;
      spaceLow = false;
      nearHeapLimit = false;
      downloadExceedsSpace = false;
      lateStep = null;
      zoneRulesVersion = "";
      groups.clear();
      frozenShards.clear();
      unreachableShards.clear();
      activity = new Activity(shardCount);
      visitLoop(0, request, connection);
    }

    private void visitLoop(int loopIndex, StatusRequest request, Connection connection) {
      // A moving replica causes a second visit.
      if (activity.getLoops().size() == loopIndex) {
        activity.addLoop(loops.get(loopIndex).getStatistics());
      }
      StatusSource source = sources[loopIndex];
      if (source == null) {
        started = false;
      } else {
        if (request == StatusRequest.TRUST_DISK) {
          source.trustDisk();
        }
        source.getGroups().forEach(group -> groups.put(group.groupId(), group));
        unreachableShards.addAll(source.getUnreachableShards());
        frozenShards.addAll(source.getFrozenShards());
        source.collectActivity(activity);
        started &= source.isStarted();
        closedToClients = source.isClosedToClients();
        ledgerUnreachable |= source.isLedgerUnreachable();
        spaceLow |= source.isSpaceLow();
        nearHeapLimit |= source.isStateNearHeapLimit();
        downloadExceedsSpace |= source.hasDownloadExceedingSpace();
        slow = source.isNodeSlow();
        lateStep = lateStep == null ? source.describeLateStep() : lateStep;
        zoneRulesVersion =
            zoneRulesVersion.isEmpty() ? source.getZoneRulesVersion() : zoneRulesVersion;
        tradingDay =
            loopIndex == 0 ? source.getTradingDay() : Math.min(tradingDay, source.getTradingDay());
      }
      if (loopIndex + 1 < loops.size()) {
        loops.get(loopIndex + 1).execute(() -> visitLoop(loopIndex + 1, request, connection));
      } else if (started && hasMissedMovingReplica()) {
        loops.getFirst().execute(() -> visitLoop(0, request, connection));
      } else {
        loops.getFirst().execute(() -> sendResponse(connection));
      }
    }

    private boolean hasMissedMovingReplica() {
      NodeReplicas hosted = replicas;
      return hosted != null
          && hosted.getLoads().stream().anyMatch(load -> !groups.containsKey(load.groupId()));
    }

    private void sendResponse(Connection connection) {
      NodeReplicas hosted = replicas;
      new NodeStatus(
              processId,
              ClusterVersions.LATEST,
              started,
              closedToClients,
              tradingDay,
              List.copyOf(groups.values()),
              hosted == null ? List.of() : hosted.getStoredGroupIds(),
              List.copyOf(unreachableShards),
              ledgerUnreachable,
              TimeUnit.NANOSECONDS.toMillis(loops.getFirst().getTimeNs() - startTimeNs),
              activity,
              List.copyOf(frozenShards),
              spaceLow,
              nearHeapLimit,
              hosted == null ? 0 : hosted.estimateHeapBytes(),
              downloadExceedsSpace,
              slow,
              Objects.requireNonNullElse(lateStep, ""),
              zoneRulesVersion)
          .writeTo(connection.beginFrame());
      connection.endFrame();
      collecting = false;
    }
  }
}
