package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.gateway.context.LoopContext;
import com.rivanne.gateway.session.AnswerBuffers;
import com.rivanne.gateway.session.Session;
import com.rivanne.gateway.session.SessionTable;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.PackedResults;
import java.util.Arrays;

/**
 * The encoded requests of one batch and the sessions that await their results. Each request is
 * answered exactly once. Pooled and loop-owned.
 */
final class PendingBatch {
  private static final int INITIAL_CAPACITY = 8;
  private static final int PREFETCH_BYTES = 576;
  private static final int REQUESTS_PER_PREFETCH = 16;
  private static final int ANSWERED = -1;

  private final ByteWriter records = new ByteWriter();
  private final SessionTable sessions;
  private final LoopContext context;
  private final CreditRetries creditRetries;
  // For each request, its firm above the slot of its session, or ANSWERED; and its sequence.
  private long[] senders = new long[2 * INITIAL_CAPACITY];
  private int shard;
  private long creationTick;
  private long creationTimeNs;
  private long sendTimeNs;
  private int requestCount;
  private long number;
  // The results that the leader has sent, also those after the batch was abandoned.
  private int resultCount;
  private boolean abandoned;
  private boolean possiblyApplied;

  PendingBatch(LoopContext context, SessionTable sessions, CreditRetries creditRetries) {
    this.creditRetries = creditRetries;
    this.context = context;
    this.sessions = sessions;
  }

  void reset(int newShard, long tick) {
    records.clear();
    shard = newShard;
    creationTick = tick;
    creationTimeNs = context.loop().getStepTimeNs();
    requestCount = 0;
    resultCount = 0;
    abandoned = false;
    possiblyApplied = false;
  }

  ByteWriter getRecords() {
    return records;
  }

  int getRequestCount() {
    return requestCount;
  }

  long getCreationTick() {
    return creationTick;
  }

  /** Returns the number under which the batch was last sent. */
  long getNumber() {
    return number;
  }

  /** Returns the number of requests for which the leader has sent no result. */
  int getOutstandingCount() {
    return requestCount - resultCount;
  }

  /** Returns whether {@link #answerRemainingRequests} has run. */
  boolean isAbandoned() {
    return abandoned;
  }

  /** Returns whether a request that arrives in {@code tick} can share this batch's outcome. */
  boolean canAppend(long tick) {
    return requestCount < RequestBatch.MAX_REQUEST_COUNT
        && creationTick == tick
        && !possiblyApplied;
  }

  void appendRequest(Session session, RequestRecord request) {
    if (requestCount % REQUESTS_PER_PREFETCH == 0) {
      records.prefetchSpace(PREFETCH_BYTES);
    }
    int offset = 2 * requestCount++;
    if (offset == senders.length) {
      senders = Arrays.copyOf(senders, 2 * offset);
    }
    request.writeToBatch(records);
    senders[offset] = ((long) request.getRequest().getFirm() << Integer.SIZE) | session.getSlot();
    senders[offset + 1] = request.getSequence();
    sessions.addRequestCount(session.getSlot(), shard, 1);
    sessions.recordRetryMode(session.getSlot(), request.isPredecessorRequired());
  }

  /** Records that a copy was sent whose outcome the gateway will never learn. */
  void markPossiblyApplied() {
    possiblyApplied = true;
  }

  /** Takes the leader's result for the request at {@code index}. */
  void addResult(int index, Reason reason, long orderId, int tradingDay) {
    if (index >= requestCount
        || (abandoned ? resultCount == requestCount : senders[2 * index] == ANSWERED)) {
      throw new MalformedDataException("batch " + number + " awaits no result at index " + index);
    }
    resultCount++;
    if (!abandoned) {
      answerRequest(index, reason, orderId, tradingDay);
    }
  }

  /** A refusal claims "did nothing", so it becomes unknown after a possibly applied copy. */
  private void answerRequest(int index, Reason reason, long orderId, int tradingDay) {
    int offset = 2 * index;
    int slot = (int) senders[offset];
    long sequence = senders[offset + 1];
    if (reason == Reason.CREDIT_PENDING) {
      creditRetries.addRequest(slot, shard, sequence, (int) (senders[offset] >>> Integer.SIZE));
    }
    senders[offset] = ANSWERED;
    Reason sentReason = reason;
    if (reason != Reason.NONE) {
      sentReason = possiblyApplied && !reason.endsRetries() ? Reason.TIMEOUT : reason;
      context.activity().recordRefusal(sentReason);
    }
    AnswerBuffers buffers = sessions.getBuffers();
    if (buffers.hasSpace(slot) && PackedResults.canPack(sequence)) {
      buffers.appendResult(slot, shard, sequence, sentReason, orderId, tradingDay);
    } else {
      sessions.getSession(slot).sendResult(shard, sequence, sentReason, orderId, tradingDay);
    }
    sessions.addRequestCount(slot, shard, -1);
  }

  /**
   * Removes the answered requests, and those of revoked credentials, whose sessions are closed.
   * Returns the number of the latter.
   */
  int removeObsoleteRequests() {
    byte[] source = records.toByteArray();
    ByteReader reader = new ByteReader(source);
    RequestRecord request = new RequestRecord();
    int previousCount = requestCount;
    records.clear();
    int outstandingCount = getOutstandingCount();
    requestCount = 0;
    resultCount = 0;
    for (int index = 0; index < previousCount; index++) {
      int recordOffset = reader.getPosition();
      request.readFrom(reader);
      int slot = (int) senders[2 * index];
      if (slot == ANSWERED) {
        continue;
      }
      if (sessions.getSession(slot).getUsage().isRevoked()) {
        sessions.addRequestCount(slot, shard, -1);
      } else {
        records.writeBytes(source, recordOffset, reader.getPosition() - recordOffset);
        System.arraycopy(senders, 2 * index, senders, 2 * requestCount++, 2);
      }
    }
    return outstandingCount - requestCount;
  }

  /**
   * Refuses and removes the requests of an unsent batch, except those of sessions that retry in
   * order. Returns the number by which the batch has shrunk.
   */
  int refuseUnorderedRequests(Reason reason) {
    int previousCount = requestCount;
    for (int index = 0; index < requestCount; index++) {
      if (!sessions.retriesInOrder((int) senders[2 * index])) {
        addResult(index, reason, OrderIds.NONE, 0);
      }
    }
    if (resultCount > 0) {
      removeObsoleteRequests();
    }
    return previousCount - requestCount;
  }

  void markSent(long batchNumber) {
    number = batchNumber;
    sendTimeNs = context.loop().getStepTimeNs();
  }

  /** Returns the time since the batch was last sent. */
  long getRoundTripNs() {
    return context.loop().getStepTimeNs() - sendTimeNs;
  }

  /** Counts {@code answeredCount} requests as answered by their shard now. */
  void recordLatency(int answeredCount) {
    long nowNs = context.loop().getStepTimeNs();
    context.activity().recordBatch(shard, answeredCount, nowNs - creationTimeNs);
    context.activity().recordHop(Hop.GATEWAY_QUEUE, sendTimeNs - creationTimeNs, answeredCount);
    context.activity().recordHop(Hop.SHARD_ROUND_TRIP, getRoundTripNs(), answeredCount);
  }

  void answerRemainingRequests(Reason reason) {
    for (int index = 0; !abandoned && index < requestCount; index++) {
      if (senders[2 * index] != ANSWERED) {
        answerRequest(index, reason, OrderIds.NONE, 0);
      }
    }
    abandoned = true;
  }
}
