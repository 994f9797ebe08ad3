package com.rivanne.node.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.matching.StreamHolder;
import com.rivanne.protocol.Reason;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the records that one queue is offering to the open entry, and routes each one's position:
 * to the channel's results if it is logged or answered, and to its stream's queue if it is held.
 * Owned by the shard's event loop.
 */
final class AdmissionWindow implements StreamHolder {
  private static final int MAX_POOLED_QUEUES = 256;

  private final Consumer<RecordQueue> heldStreamListener;
  private final ArrayDeque<RecordQueue> pooledQueues = new ArrayDeque<>();
  private @Nullable RecordQueue queue;
  // Null while the channel holds no stream.
  private @Nullable Long2ObjectHashMap<RecordQueue> heldStreams;
  // The records before this index have been routed. The others so far are logged.
  private int routedCount;
  private int loggedCount;
  private int heldCount;
  private int heldByteCount;

  /** {@code heldStreamListener} gets the queue of each stream that starts to be held. */
  AdmissionWindow(Consumer<RecordQueue> heldStreamListener) {
    this.heldStreamListener = heldStreamListener;
  }

  void startWindow(RecordQueue source) {
    queue = source;
    heldStreams = getChannel().getHeldStreams().isEmpty() ? null : getChannel().getHeldStreams();
    routedCount = 0;
    loggedCount = 0;
    heldCount = 0;
    heldByteCount = 0;
  }

  /** Returns how many of the window's {@code movedCount} records are in the open entry. */
  int finishWindow(int movedCount) {
    routeLoggedRecords(movedCount);
    getChannel().getResults().flushSplitBatch();
    return loggedCount;
  }

  int getHeldCount() {
    return heldCount;
  }

  int getHeldByteCount() {
    return heldByteCount;
  }

  @Override
  public boolean isHeld(long streamId) {
    return heldStreams != null && heldStreams.containsKey(streamId);
  }

  @Override
  public void holdRecord(int index, RequestRecord record) {
    GatewayChannel channel = getChannel();
    heldStreams = channel.getHeldStreams();
    RecordQueue held = heldStreams.get(record.getStreamId());
    if (held == null) {
      held = pooledQueues.isEmpty() ? new RecordQueue(channel) : pooledQueues.removeLast();
      held.assignStream(channel, record.getStreamId());
      heldStreams.put(record.getStreamId(), held);
      heldStreamListener.accept(held);
    }
    PositionQueue positions = takeRecord(index);
    channel.getResults().onRequestHeld(positions.peekPosition());
    heldByteCount -= held.getByteCount();
    held.addHeldRecord(record, positions);
    heldByteCount += held.getByteCount();
    heldCount++;
  }

  /** Lets a stream pass again, whose queue {@code held} has become empty. */
  void releaseStream(RecordQueue held) {
    held.getChannel().getHeldStreams().remove(held.getStreamId());
    if (pooledQueues.size() < MAX_POOLED_QUEUES) {
      pooledQueues.add(held);
    }
  }

  /** Returns whether a majority has confirmed the leadership since the record arrived. */
  boolean isConfirmed(int index) {
    long position = routeLoggedRecords(index).peekPosition();
    return PositionQueue.getBatchNumber(position) <= getChannel().getConfirmedBatchNumber();
  }

  /** Answers a record that does not enter the log. */
  void answerRecord(int index, Reason reason, long orderId, int tradingDay) {
    getChannel().getResults().addUnloggedResult(takeRecord(index), reason, orderId, tradingDay);
  }

  void releasePooledQueues() {
    pooledQueues.clear();
  }

  /** Returns the positions from that of {@code index} on. The caller removes the first. */
  private PositionQueue takeRecord(int index) {
    PositionQueue positions = routeLoggedRecords(index);
    routedCount++;
    return positions;
  }

  private PositionQueue routeLoggedRecords(int endIndex) {
    PositionQueue positions = Objects.requireNonNull(queue).getPositions();
    getChannel().getResults().addLoggedRequests(positions, endIndex - routedCount);
    loggedCount += endIndex - routedCount;
    routedCount = endIndex;
    return positions;
  }

  private GatewayChannel getChannel() {
    return Objects.requireNonNull(queue).getChannel();
  }
}
