package com.rivanne.gateway.ledger;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.NodeConfig;
import com.rivanne.cluster.Role;
import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.ledger.CredentialsCopy;
import com.rivanne.cluster.ledger.CredentialsResponse;
import com.rivanne.cluster.ledger.EpochsArchived;
import com.rivanne.cluster.ledger.LedgerMessage;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.cluster.ledger.SettledEpochRequest;
import com.rivanne.cluster.ledger.SettledEpochResponse;
import com.rivanne.codec.ByteReader;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.protocol.FirmSet;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.Endpoint;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.ReconnectingLink;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs one request at a time against the ledger. It moves to the next replica whenever the current
 * one is closed, silent or has nothing new, and takes the first useful response from any of them.
 * Settled epochs never change, so every replica's page is correct. Loop-owned.
 *
 * <p>The timeouts are 500 ms of silence, and 300 ms without anything new.
 */
public final class LedgerPoller {
  private static final int MAX_WAIT_MS = 300;
  private static final int RESPONSE_TIMEOUT_TICKS = 5;
  // The leader settles each epoch first, but cannot send the pages of every loop of a large
  // cluster.
  private static final int MAX_LOOPS_ON_LEADER = 12;

  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final List<Integer> nodeIds;
  // By replica index. Each is opened when it is first needed.
  private final @Nullable ReconnectingLink[] links;
  private int replicaIndex;
  private long lastRequestId;
  private @Nullable PendingRequest pending;
  private int waitingTicks;

  public LedgerPoller(LoopContext context) {
    this(context.loop(), context.cluster());
  }

  public LedgerPoller(EventLoop loop, ClusterConfig cluster) {
    this.loop = loop;
    this.cluster = cluster;
    nodeIds = cluster.getReplicaNodeIds(ClusterConfig.LEDGER_GROUP_ID);
    links = new ReconnectingLink[nodeIds.size()];
    replicaIndex = loop.getRandom().nextInt(nodeIds.size());
  }

  public boolean isIdle() {
    return pending == null;
  }

  /** Asks for the settled epoch, as confirmed by the ledger's leader. */
  public void requestSettledEpoch(LongConsumer callback) {
    startRequest(
        new SettledEpochRequest(++lastRequestId),
        response -> response instanceof SettledEpochResponse settled && settled.confirmed(),
        response -> {
          if (!shouldReadFromLeader()) {
            replicaIndex = loop.getRandom().nextInt(links.length);
          }
          callback.accept(((SettledEpochResponse) response).settledEpoch());
        });
  }

  /**
   * Asks for a page that starts at {@code from} and ends after it, however long that takes.
   *
   * @param onArchived gets the last archived epoch instead, if that is not before {@code from}
   */
  public void requestPage(
      NetsPosition from,
      FirmSet firms,
      int pageBytes,
      LongConsumer onArchived,
      Consumer<NetsPage> callback) {
    startRequest(
        new NetsRequest(
            ++lastRequestId, from, Long.MAX_VALUE, firms, pageBytes, MAX_WAIT_MS, false),
        response ->
            response instanceof EpochsArchived
                || (response instanceof NetsPage page && page.next().compareTo(from) > 0),
        response -> {
          if (response instanceof EpochsArchived archived) {
            onArchived.accept(archived.archivedEpoch());
          } else {
            callback.accept((NetsPage) response);
          }
        });
  }

  /** Asks the ledger's leader for the changes that {@code copy} lacks. */
  void requestCredentials(CredentialsCopy copy, Consumer<CredentialsResponse> callback) {
    startRequest(
        copy.createRequest(++lastRequestId, null),
        response -> response instanceof CredentialsResponse credentials && credentials.confirmed(),
        response -> callback.accept((CredentialsResponse) response));
  }

  /**
   * Unless the cluster is large, finds the ledger's leader and has {@code reader} ask it from then
   * on. An unreachable leader never answers, so {@code reader} then stays with its replica.
   */
  public void redirectToLeader(LedgerPoller reader) {
    if (isIdle() && shouldReadFromLeader()) {
      replicaIndex = reader.replicaIndex;
      requestSettledEpoch(
          _ -> {
            if (reader.replicaIndex != replicaIndex) {
              reader.replicaIndex = replicaIndex;
              reader.sendRequest();
            }
          });
    }
  }

  public void cancelRequest() {
    pending = null;
  }

  public void onTick() {
    if (pending != null && ++waitingTicks >= RESPONSE_TIMEOUT_TICKS) {
      selectNextReplica();
    }
  }

  private boolean shouldReadFromLeader() {
    return cluster.getNodes(Role.GATEWAY).stream().mapToInt(NodeConfig::eventLoopCount).sum()
        <= MAX_LOOPS_ON_LEADER;
  }

  private void startRequest(
      LedgerMessage request,
      Predicate<LedgerMessage> acceptance,
      Consumer<LedgerMessage> callback) {
    pending = new PendingRequest(request, acceptance, callback);
    sendRequest();
  }

  private void selectNextReplica() {
    replicaIndex = (replicaIndex + 1) % links.length;
    sendRequest();
  }

  private void sendRequest() {
    if (pending == null) {
      return;
    }
    waitingTicks = 0;
    ReconnectingLink link = links[replicaIndex];
    if (link == null) {
      Endpoint endpoint =
          cluster.getEndpoint(
              nodeIds.get(replicaIndex), ClusterConfig.LEDGER_GROUP_ID, ServiceId.LEDGER);
      links[replicaIndex] = new ReconnectingLink(loop, endpoint, new ReplicaHandler(replicaIndex));
      return;
    }
    Connection connection = link.getConnection();
    // Queued bytes mean that the replica has not read the previous request.
    if (connection != null && connection.getQueuedBytes() == 0) {
      pending.request().send(connection);
    } else {
      expireAtNextTick();
    }
  }

  private void expireAtNextTick() {
    waitingTicks = RESPONSE_TIMEOUT_TICKS;
  }

  private record PendingRequest(
      LedgerMessage request,
      Predicate<LedgerMessage> acceptance,
      Consumer<LedgerMessage> callback) {}

  private final class ReplicaHandler implements ConnectionHandler {
    private final int index;

    ReplicaHandler(int index) {
      this.index = index;
    }

    @Override
    public void onOpen(Connection connection) {
      if (index == replicaIndex) {
        sendRequest();
      }
    }

    @Override
    public void onFrame(Connection connection, ByteReader frame) {
      LedgerMessage response = LedgerMessage.readFrom(frame);
      PendingRequest answered = pending;
      if (answered == null || response.requestId() != lastRequestId) {
        return;
      }
      if (answered.acceptance().test(response)) {
        pending = null;
        answered.callback().accept(response);
      } else if (index == replicaIndex) {
        expireAtNextTick();
      }
    }

    @Override
    public void onClose(Connection connection, String reason) {
      if (index == replicaIndex) {
        selectNextReplica();
      }
    }
  }
}
