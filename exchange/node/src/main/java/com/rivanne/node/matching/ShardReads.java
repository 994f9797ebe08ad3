package com.rivanne.node.matching;

import com.rivanne.cluster.shard.QueryRequest;
import com.rivanne.cluster.shard.QueryResponse;
import com.rivanne.matching.ShardState;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReferenceRejection;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult;
import com.rivanne.replication.Replica;
import com.rivanne.transport.Connection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Serves a leader's order queries. Owned by the shard's event loop. */
final class ShardReads {
  static final int MAX_PENDING_QUERIES = 1024;

  private final Executor connectionLoop;
  private final Replica replica;
  private final ShardState state;
  private final RejectionProposer rejections;
  private int pendingQueryCount;
  private boolean stopped;

  ShardReads(Executor connectionLoop, Replica replica, ShardState state) {
    this.connectionLoop = connectionLoop;
    this.replica = replica;
    this.state = state;
    rejections = new RejectionProposer(replica, state);
  }

  static void refuseQuery(Connection connection, QueryRequest request, Reason reason) {
    QueryResult result = new QueryResult(request.query().queryId(), reason, List.of());
    new QueryResponse(request.shard(), request.query().firm(), result).send(connection);
  }

  /** Answers once a majority has confirmed the leadership, so "not found" is never stale. */
  void answerQuery(Connection connection, QueryRequest request) {
    // Orders wait for closures, of which each gateway loop has one request in flight.
    if (pendingQueryCount >= MAX_PENDING_QUERIES && request.closedStreamIds().isEmpty()) {
      refuseQuery(connection, request, Reason.SHARD_QUEUE_FULL);
      return;
    }
    if (isOrderArchived(request)) {
      refuseQuery(connection, request, Reason.TRADING_DAY_ARCHIVED);
      return;
    }
    pendingQueryCount++;
    replica.confirmRead(
        confirmed -> {
          if (confirmed) {
            runQuery(connection, request);
          } else {
            pendingQueryCount--;
            sendAnswer(() -> refuseQuery(connection, request, Reason.NO_LEADER));
          }
        });
  }

  void onEntryApplied(long index) {
    rejections.onEntryApplied(index);
  }

  /** Pending reads may now finish on another event loop than the one that owns the connections. */
  void stop() {
    stopped = true;
  }

  private boolean isOrderArchived(QueryRequest request) {
    long orderSequence = OrderIds.getReportSequence(request.query().orderId());
    return state.getHistory().getDays().isArchived(orderSequence);
  }

  private void sendAnswer(Runnable sender) {
    if (stopped) {
      connectionLoop.execute(sender);
    } else {
      sender.run();
    }
  }

  private void runQuery(Connection connection, QueryRequest request) {
    ReferenceRejection rejection = request.query().rejection();
    if (rejection != null || !request.closedStreamIds().isEmpty()) {
      Consumer<Reason> sender =
          reason -> {
            pendingQueryCount--;
            sendAnswer(() -> refuseQuery(connection, request, reason));
          };
      if (stopped) {
        sender.accept(Reason.NO_LEADER);
      } else if (rejection == null) {
        rejections.closeStreams(request.closedStreamIds(), sender);
      } else {
        rejections.decideRejection(rejection, sender);
      }
      return;
    }
    if (request.query().asksForCredit()) {
      answerCreditQuery(connection, request);
      return;
    }
    if (request.query().listPosition() != null) {
      state
          .getQueries()
          .listOrders(
              request.query(),
              replica.getTerm(),
              page -> {
                pendingQueryCount--;
                sendAnswer(
                    () ->
                        new QueryResponse(request.shard(), request.query().firm(), page)
                            .send(connection));
              });
      return;
    }
    state
        .getQueries()
        .answerQuery(
            request.query(),
            (firm, matches) -> {
              pendingQueryCount--;
              if (isOrderArchived(request)) {
                sendAnswer(() -> refuseQuery(connection, request, Reason.TRADING_DAY_ARCHIVED));
                return;
              }
              // An order ID names its day, so only a search by client order ID can miss one.
              int archivedDay =
                  request.query().orderId() == OrderIds.NONE
                      ? state.getHistory().getDays().getArchivedDay()
                      : 0;
              QueryResult result =
                  new QueryResult(request.query().queryId(), Reason.NONE, matches, archivedDay);
              QueryResponse response = new QueryResponse(request.shard(), firm, result);
              sendAnswer(() -> response.send(connection));
            });
  }

  private void answerCreditQuery(Connection connection, QueryRequest request) {
    Query query = request.query();
    QueryResult result =
        QueryResult.ofExposure(query.queryId(), state.getCredit().describeFirm(query.firm()));
    pendingQueryCount--;
    sendAnswer(() -> new QueryResponse(request.shard(), query.firm(), result).send(connection));
  }
}
