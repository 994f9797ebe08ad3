package com.rivanne.fix.orders;

import com.rivanne.fix.reports.FoundOrder;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.reports.TrackedOrder;
import java.util.BitSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Merges a session's direct answers with its reports, which arrive on another connection. Within a
 * shard, answers leave in request order. One that states an order's status follows the reports that
 * led to that status, and precedes the report of any later cancel or replace. Loop-owned.
 *
 * <p>Where both cannot hold, for example because the order was accepted after that later cancel,
 * the request is refused as {@code busy}. If a shard has stored its rejection, the {@code ClOrdID}
 * is used, so the answer is {@code unknown}, as it is if the order's status cannot be read. A
 * repeat of the request gets the rejection.
 */
final class AnswerSequencer {
  private final ReportRelay relay;
  private final WatchedOrders watchedOrders;
  private final ShardQueues answers;
  // The shards whose next report waits for an answer.
  private final BitSet blockedShards = new BitSet();
  // Set while the relay has sent every report that precedes the report of this request.
  private ShardQueues.@Nullable Entry nextReported;

  AnswerSequencer(ReportRelay relay, int shardCount) {
    this.relay = relay;
    watchedOrders = new WatchedOrders(relay);
    answers = new ShardQueues(shardCount);
  }

  WatchedOrders getWatchedOrders() {
    return watchedOrders;
  }

  int countPendingAnswers(int shard) {
    return answers.countEntries(shard);
  }

  /** Reserves the position of a request's answer. Pass it to a send method, or release it. */
  ShardQueues.Entry reserveAnswer(int shard) {
    return answers.addEntry(shard);
  }

  /** Releases the position of a request that needs no answer in order. */
  void releaseAnswer(ShardQueues.Entry entry) {
    entry.removeEntry();
    resumeReports(entry.getShard());
  }

  /** Runs {@code sender} after the earlier answers. */
  void sendInOrder(ShardQueues.Entry entry, Runnable sender) {
    entry.runInOrder(sender);
    resumeReports(entry.getShard());
  }

  /**
   * As {@link #sendInOrder}, but also after the reports that {@code queried} reflects. {@code
   * sender} gets the order as the reports so far describe it. {@code refuser} runs instead if the
   * answer must precede a report at which the order's state is not known.
   */
  void sendAfterReports(
      ShardQueues.Entry entry,
      FoundOrder queried,
      Consumer<TrackedOrder> sender,
      Runnable refuser) {
    long orderId = queried.order().getOrderId();
    watchedOrders.addWatch(orderId);
    entry.attemptInOrder(
        () -> {
          TrackedOrder order = findReportedState(entry, queried);
          if (order != null) {
            sender.accept(order.copyAcceptanceTime(queried.order()));
          } else if (blocksNextReport(entry) && relay.lacksStateBeforeQueue(queried)) {
            refuser.run();
          } else {
            return false;
          }
          watchedOrders.removeWatch(orderId);
          return true;
        });
    resumeReports(entry.getShard());
  }

  /**
   * Sends the answers before {@code entry}, whose report is the relay's next. Returns false if one
   * is still unknown, and then resumes the relay later.
   */
  boolean flushAnswersBefore(ShardQueues.Entry entry) {
    nextReported = entry;
    answers.drainQueue(entry.getShard());
    nextReported = null;
    boolean blocked = entry.hasPredecessor();
    blockedShards.set(entry.getShard(), blocked);
    return !blocked;
  }

  void onRelayProgress(int shard) {
    answers.drainQueue(shard);
  }

  /** Returns the state that the answer of {@code entry} must give, or null if it has to wait. */
  private @Nullable TrackedOrder findReportedState(ShardQueues.Entry entry, FoundOrder queried) {
    TrackedOrder relayed = watchedOrders.findOrder(queried.order().getOrderId());
    if (relay.hasRelayedThrough(entry.getShard(), queried.reportSequence())) {
      return relayed != null ? relayed : queried.order();
    }
    boolean blocksReport = blocksNextReport(entry);
    if (relayed == null) {
      return blocksReport ? relay.findStateBeforeQueue(queried) : null;
    }
    return blocksReport || relayed.hasSameState(queried.order()) ? relayed : null;
  }

  private boolean blocksNextReport(ShardQueues.Entry entry) {
    return nextReported != null && entry.isBefore(nextReported);
  }

  private void resumeReports(int shard) {
    if (blockedShards.get(shard)) {
      blockedShards.clear(shard);
      relay.drainQueue(shard);
    }
  }
}
