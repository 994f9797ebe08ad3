package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.EntryBuilder;
import com.rivanne.matching.EntryDraft;
import com.rivanne.matching.RecordWindow;
import com.rivanne.matching.ShardState;
import com.rivanne.replication.Replica;
import com.rivanne.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * Queues the gateways' requests, and passes them through duplicate detection when an entry is due.
 * A batch has too few requests for their cache misses to overlap, and an entry has enough. A
 * request that has to wait for a search holds only the later requests of its own stream, which
 * keeps their order. Owned by the shard's event loop.
 */
final class BatchAdmission {
  // Divides an entry's target size into the records that one fill may decode. A full entry has
  // fewer. But held records fill no entry, and a new leader can get 200,000 that all need searches,
  // which would keep its loop from Raft for longer than an election timeout.
  private static final int TARGET_BYTES_PER_DECODED_RECORD = 16;

  private final EventLoop loop;
  private final Listener listener;
  private final EntryBuilder builder;
  private final LowSpaceFilter filter;
  // Each queue with records is in one of these two. The first is in round-robin order.
  private final ArrayDeque<RecordQueue> readyQueues = new ArrayDeque<>();
  private final ArrayDeque<RecordQueue> blockedQueues = new ArrayDeque<>();
  private final AdmissionWindow window = new AdmissionWindow(blockedQueues::add);
  // This many of the first ready queues have records in the builder's window.
  private int windowQueueCount;
  private int queuedRequestCount;
  private int queuedByteCount;
  // The records that the current fill may still decode.
  private int decodeCredit;
  private boolean unblockDue;
  private boolean paused;

  /** The state of the shard's storage, which decides whether requests enter the log. */
  enum Space {
    AVAILABLE,
    /** All do but the new resting orders of a firm that dominates the shard. */
    RESERVED,
    /** Only cancels do, and repeats of requests that are in it. */
    LOW,
    /** No entry can commit, so none does. */
    EXHAUSTED
  }

  /** Learns what the open entry holds, and when it could take more. */
  interface Listener {
    /** The open entry has taken the next {@code requestCount} requests of {@code channel}. */
    void onRequestsAdded(GatewayChannel channel, int requestCount);

    void onResumeRequested();
  }

  BatchAdmission(EventLoop loop, Replica replica, ShardState state, Listener listener) {
    this.loop = loop;
    this.listener = listener;
    builder = state.createEntryBuilder(this::requestResume);
    filter = new LowSpaceFilter(loop, replica, state, window, this::requestResume);
  }

  EntryBuilder getBuilder() {
    return builder;
  }

  int getQueuedRequestCount() {
    return queuedRequestCount;
  }

  int getQueuedByteCount() {
    return queuedByteCount;
  }

  /** Admits nothing until the builder's next entry has been applied. */
  void pause() {
    paused = true;
  }

  void addBatch(RecordQueue queue, RequestBatch batch, ByteReader records, long arrivalTimeNs) {
    if (queue.isEmpty()) {
      readyQueues.add(queue);
    }
    queue.addBatch(batch, records, arrivalTimeNs);
    queuedRequestCount += batch.getRequestCount();
    queuedByteCount += records.getRemaining();
  }

  /** Drops the queued requests of a channel whose link has closed. Its gateway sends them again. */
  void removeChannel(GatewayChannel channel) {
    if (channel.getRecords().isEmpty() && channel.getHeldStreams().isEmpty()) {
      return;
    }
    windowQueueCount = 0;
    readyQueues.removeIf(queue -> queue.getChannel() == channel);
    blockedQueues.removeIf(queue -> queue.getChannel() == channel);
    dropRecords(channel.getRecords());
    channel.getHeldStreams().values().forEach(this::dropRecords);
    channel.getHeldStreams().clear();
    builder.discardSearches();
    requestResume();
  }

  void onEntryApplied() {
    builder.onEntryApplied();
    paused = false;
    unblockDue = true;
  }

  void stop() {
    filter.stop();
  }

  /**
   * Admits or answers requests until the open entry has {@code targetBytes}, or all others have to
   * wait. If it ends earlier, it asks the listener to resume in a later iteration.
   */
  void fillEntry(int targetBytes, Space space) {
    if (unblockDue || space == Space.EXHAUSTED) {
      unblockDue = false;
      while (!blockedQueues.isEmpty()) {
        readyQueues.add(blockedQueues.removeFirst());
      }
    }
    decodeCredit = Math.max(1, targetBytes / TARGET_BYTES_PER_DECODED_RECORD);
    while (!readyQueues.isEmpty() && (space == Space.EXHAUSTED || canFill(targetBytes))) {
      readWindow(targetBytes);
      decodeCredit -= builder.getWindowCount();
      while (windowQueueCount > 0) {
        windowQueueCount--;
        serveQueue(readyQueues.removeFirst(), space);
      }
    }
    // A prefetch decodes requests a second time, so for rare searches it pays only if the entry has
    // room.
    for (RecordQueue queue : blockedQueues) {
      if (!canFill(targetBytes)) {
        break;
      }
      decodeCredit -= queue.prefetchRecords(builder);
    }
    if (decodeCredit <= 0) {
      loop.execute(listener::onResumeRequested);
    }
    if (filter.isReadDue()) {
      filter.startRead(listChannels());
    }
  }

  /** Frees the tables and queues that a backlog has left. */
  void releaseBuffers() {
    builder.releaseTables();
    window.releasePooledQueues();
  }

  private boolean canFill(int targetBytes) {
    return !paused && builder.getLength() < targetBytes && decodeCredit > 0;
  }

  /** As {@link #fillEntry}, but only from the held streams, so that no further one is held. */
  void drainHeldStreams(int targetBytes) {
    List<RecordQueue> batchQueues =
        readyQueues.stream().filter(queue -> !queue.isHeldStream()).toList();
    readyQueues.removeIf(queue -> !queue.isHeldStream());
    fillEntry(targetBytes, Space.AVAILABLE);
    readyQueues.addAll(batchQueues);
  }

  boolean isPaused() {
    return paused;
  }

  /** Returns whether a request has had to wait, and has not entered the log yet. */
  boolean hasWaitingRequests() {
    for (RecordQueue queue : readyQueues) {
      if (queue.isHeldStream()) {
        return true;
      }
    }
    return !blockedQueues.isEmpty();
  }

  /**
   * Admits whole batches until {@code draft} has {@code targetBytes}. No request may be waiting.
   *
   * @param channels receives the channel of each source of the draft
   */
  void fillDraft(EntryDraft draft, int targetBytes, List<GatewayChannel> channels) {
    readyQueues.forEach(queue -> channels.add(queue.getChannel()));
    boolean moved = true;
    while (moved) {
      moved = false;
      for (int source = 0; source < channels.size(); source++) {
        RecordQueue queue = channels.get(source).getRecords();
        if (!queue.isEmpty() && draft.getByteCount() < targetBytes) {
          int requestCount = queue.moveBatch(draft, source);
          queue.getChannel().getResults().addLoggedRequests(queue.getPositions(), requestCount);
          // The ready queues keep the order of this round robin.
          readyQueues.removeFirst();
          if (!queue.isEmpty()) {
            readyQueues.add(queue);
          }
          moved = true;
        }
      }
    }
    queuedRequestCount -= draft.getRecordCount();
    queuedByteCount -= draft.getByteCount();
  }

  /**
   * Starts a window with the first ready queue, and with the following ones that fit whole. A held
   * stream has a window of its own, because its prefetches replace the window.
   */
  private void readWindow(int targetBytes) {
    builder.clearWindow();
    int byteCount = builder.getLength();
    windowQueueCount = 0;
    for (RecordQueue queue : readyQueues) {
      if (windowQueueCount > 0
          && (queue.isHeldStream()
              || byteCount >= targetBytes
              || builder.getWindowCount() + queue.getRecordCount() > RecordWindow.CAPACITY)) {
        break;
      }
      try {
        queue.readRecords(builder);
      } catch (MalformedDataException e) {
        closeChannel(queue.getChannel(), e);
        return;
      }
      byteCount += queue.getByteCount();
      windowQueueCount++;
      if (queue.isHeldStream()) {
        break;
      }
    }
    builder.startWindow(readyQueues.getFirst().getPrefetchedCount());
  }

  void closeChannel(GatewayChannel channel, MalformedDataException cause) {
    removeChannel(channel);
    channel.closeMalformed(cause);
  }

  private void serveQueue(RecordQueue queue, Space space) {
    try {
      admitWindow(queue, space);
    } catch (MalformedDataException e) {
      closeChannel(queue.getChannel(), e);
      return;
    }
    if (!queue.isEmpty()) {
      (queue.isBlocked() ? blockedQueues : readyQueues).add(queue);
    } else if (queue.isHeldStream()) {
      window.releaseStream(queue);
    }
  }

  private void admitWindow(RecordQueue queue, Space space) {
    int byteCount = queue.getByteCount();
    window.startWindow(queue);
    filter.startWindow(space, paused);
    int movedCount =
        queue.moveRecords(
            builder,
            space == Space.AVAILABLE ? null : filter,
            queue.isHeldStream() ? null : window);
    int loggedCount = window.finishWindow(movedCount);
    queuedRequestCount -= movedCount - window.getHeldCount();
    queuedByteCount -= byteCount - queue.getByteCount() - window.getHeldByteCount();
    if (loggedCount > 0) {
      listener.onRequestsAdded(queue.getChannel(), loggedCount);
    }
    queue.finishMove(builder, movedCount);
    if (queue.isBlockedOften()) {
      decodeCredit -= queue.prefetchRecords(builder);
    }
  }

  private List<GatewayChannel> listChannels() {
    return Stream.concat(readyQueues.stream(), blockedQueues.stream())
        .map(RecordQueue::getChannel)
        .distinct()
        .toList();
  }

  private void dropRecords(RecordQueue queue) {
    queuedRequestCount -= queue.getRecordCount();
    queuedByteCount -= queue.getByteCount();
    queue.clear();
  }

  /** Lets the blocked queues try again, after a search has finished or has been discarded. */
  void requestResume() {
    unblockDue = true;
    listener.onResumeRequested();
  }
}
