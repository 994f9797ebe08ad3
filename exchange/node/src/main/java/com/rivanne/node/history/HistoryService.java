package com.rivanne.node.history;

import com.rivanne.cluster.ServiceId;
import com.rivanne.cluster.history.BlocksRequest;
import com.rivanne.cluster.history.DigestRequest;
import com.rivanne.cluster.history.EpochStartRequest;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.cluster.history.HeadRequest;
import com.rivanne.cluster.history.HistoryArchived;
import com.rivanne.cluster.history.HistoryRequest;
import com.rivanne.cluster.history.HistoryResponse;
import com.rivanne.cluster.history.Refusal;
import com.rivanne.cluster.history.ShardHead;
import com.rivanne.codec.ByteReader;
import com.rivanne.history.HistoryDays;
import com.rivanne.history.ShardHistory;
import com.rivanne.replication.Replica;
import com.rivanne.replicationapi.OperatorAccess;
import com.rivanne.transport.Connection;
import com.rivanne.transport.Host;
import com.rivanne.transport.Requester;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Serves the operator's reads from the shard replicas of a node, on every event loop. Any replica
 * serves fills and digests, because it only applies committed entries. Thread-safe.
 */
public final class HistoryService {
  private static final int MAX_PENDING_REQUESTS_PER_SHARD = 32;
  private static final long MAX_QUEUED_BYTES = 4L * FillsRequest.MAX_ROW_BYTES;

  private final Map<Integer, ServedShard> shards = new ConcurrentHashMap<>();

  public HistoryService(Host host) {
    Requester.listenOnAllLoops(host, ServiceId.HISTORY, this::handleRequest);
  }

  /** {@code shardLoop} runs tasks on the event loop that owns the shard. */
  public void addShard(Replica replica, ShardHistory history, Executor shardLoop) {
    shards.put(
        replica.getGroupId(),
        new ServedShard(replica, history, shardLoop, new ConcurrentLinkedQueue<>()));
  }

  /** Refuses the shard's pending requests, which its stopped history will not answer. */
  public void removeShard(int shard) {
    ServedShard removed = shards.remove(shard);
    if (removed != null) {
      removed.refuseRequests();
    }
  }

  private void handleRequest(Requester requester, ByteReader frame) {
    Connection connection = requester.connection();
    HistoryRequest request = HistoryRequest.readFrom(frame);
    if ((!OperatorAccess.isOperator(connection) && needsOperator(request))
        || connection.getQueuedBytes() > MAX_QUEUED_BYTES) {
      connection.close();
      return;
    }
    ServedShard shard = shards.get(request.shard());
    if (shard == null) {
      sendResponse(requester, new Refusal("the replica is not running"));
    } else if (shard.requesters().size() >= MAX_PENDING_REQUESTS_PER_SHARD) {
      sendResponse(
          requester, new Refusal(MAX_PENDING_REQUESTS_PER_SHARD + " reads are pending already"));
    } else {
      shard.requesters().add(requester);
      shard.loop().execute(() -> startRead(shard, request, requester));
    }
  }

  /** Runs on the shard's event loop, which may have removed the shard since the request arrived. */
  private void startRead(ServedShard shard, HistoryRequest request, Requester requester) {
    if (shard.equals(shards.get(request.shard()))) {
      shard.serveRequest(request, response -> shard.answerRequest(requester, response));
    } else {
      shard.refuseRequests();
    }
  }

  private static void sendResponse(Requester requester, HistoryResponse response) {
    requester.sendFrame(response::writeTo);
  }

  /** A gateway reads only positions and the fills of one firm, for its HTTP API. */
  private static boolean needsOperator(HistoryRequest request) {
    return switch (request) {
      case HeadRequest _, EpochStartRequest _ -> false;
      case FillsRequest fills -> fills.selection().firm() == FillSelection.ANY;
      default -> true;
    };
  }

  private record ServedShard(
      Replica replica, ShardHistory history, Executor loop, Queue<Requester> requesters) {
    void answerRequest(Requester requester, HistoryResponse response) {
      if (requesters.remove(requester)) {
        sendResponse(requester, response);
      }
    }

    void refuseRequests() {
      requesters.forEach(
          requester -> answerRequest(requester, new Refusal("the replica is being restored")));
    }

    void serveRequest(HistoryRequest request, Consumer<HistoryResponse> responder) {
      if (isArchived(request)) {
        responder.accept(new HistoryArchived(history.getDays().getArchivedEpoch()));
        return;
      }
      switch (request) {
        case EpochStartRequest start ->
            history.getReader().findEpochStart(start.epoch(), responder);
        case BlocksRequest blocks -> history.getReader().readBlocks(blocks, responder);
        case FillsRequest fills -> history.getReader().readFills(fills, responder::accept);
        case DigestRequest digest -> history.getReader().computeDigest(digest, responder::accept);
        case HeadRequest _ ->
            replica.confirmRead(
                confirmed ->
                    responder.accept(confirmed ? getHead() : new Refusal("not the leader")));
      }
    }

    private boolean isArchived(HistoryRequest request) {
      HistoryDays days = history.getDays();
      return switch (request) {
        case EpochStartRequest start -> Math.max(1, start.epoch()) <= days.getArchivedEpoch();
        case FillsRequest fills -> fills.afterSequence() < days.getArchivedSequence();
        case DigestRequest digest -> digest.afterSequence() < days.getArchivedSequence();
        case BlocksRequest blocks -> blocks.afterSequence() < days.getArchivedSequence();
        default -> false;
      };
    }

    private ShardHead getHead() {
      return new ShardHead(history.getLastSequence(), history.getFillCount(), history.getEpoch());
    }
  }
}
