package com.rivanne.gateway.request;

import com.rivanne.cluster.shard.RequestBatch;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.cluster.status.Hop;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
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
 * answered exactly once, in order. Pooled and loop-owned.
 */
final class PendingBatch {
  private static final int INITIAL_CAPACITY = 8;
  private static final int PREFETCH_BYTES = 576;
  private static final int REQUESTS_PER_PREFETCH = 16;

  private final ByteWriter records = new ByteWriter();
  private final SessionTable sessions;
  private final LoopContext context;
  // For each request, the slot of its session and its sequence.
  private long[] senders = new long[2 * INITIAL_CAPACITY];
  private int shard;
  private long creationTick;
  private long creationTimeNs;
  private long sendTimeNs;
  private int requestCount;
  private int answeredCount;
  private boolean possiblyApplied;

  PendingBatch(LoopContext context, SessionTable sessions) {
    this.context = context;
    this.sessions = sessions;
  }

  void reset(int newShard, long tick) {
    records.clear();
    shard = newShard;
    creationTick = tick;
    creationTimeNs = context.loop().getTimeNs();
    requestCount = 0;
    answeredCount = 0;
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

  int getAnsweredCount() {
    return answeredCount;
  }

  boolean isAnswered() {
    return answeredCount == requestCount;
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
    request.writeTo(records);
    senders[offset] = session.getSlot();
    senders[offset + 1] = request.getSequence();
    sessions.addRequestCount(session.getSlot(), shard, 1);
  }

  /** Records that a copy was sent whose outcome the gateway will never learn. */
  void markPossiblyApplied() {
    possiblyApplied = true;
  }

  /**
   * Answers the next request. A refusal claims "did nothing", so it becomes unknown after a
   * possibly applied copy.
   */
  void answerNextRequest(Reason reason, long orderId, int tradingDay) {
    int offset = 2 * answeredCount++;
    int slot = (int) senders[offset];
    long sequence = senders[offset + 1];
    Reason sentReason = reason;
    if (reason != Reason.NONE) {
      sentReason = possiblyApplied && !reason.resolvesEarlierAttempt() ? Reason.TIMEOUT : reason;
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
   * Removes the requests of revoked credentials, whose sessions are closed, and returns their
   * number. No request may be answered yet.
   */
  int removeRevokedRequests() {
    byte[] source = records.toByteArray();
    ByteReader reader = new ByteReader(source);
    RequestRecord request = new RequestRecord();
    int previousCount = requestCount;
    records.clear();
    requestCount = 0;
    for (int index = 0; index < previousCount; index++) {
      int recordOffset = reader.getPosition();
      request.readFrom(reader);
      int slot = (int) senders[2 * index];
      if (sessions.getSession(slot).getUsage().isRevoked()) {
        sessions.addRequestCount(slot, shard, -1);
      } else {
        records.writeBytes(source, recordOffset, reader.getPosition() - recordOffset);
        System.arraycopy(senders, 2 * index, senders, 2 * requestCount++, 2);
      }
    }
    return previousCount - requestCount;
  }

  void recordSendTime() {
    sendTimeNs = context.loop().getTimeNs();
  }

  /** Counts this batch as answered by its shard now. */
  void recordLatency() {
    long nowNs = context.loop().getTimeNs();
    context.activity().recordBatch(shard, requestCount, nowNs - creationTimeNs);
    context.activity().recordHop(Hop.GATEWAY_QUEUE, sendTimeNs - creationTimeNs, requestCount);
    context.activity().recordHop(Hop.SHARD_ROUND_TRIP, nowNs - sendTimeNs, requestCount);
  }

  void answerRemainingRequests(Reason reason) {
    while (!isAnswered()) {
      answerNextRequest(reason, OrderIds.NONE, 0);
    }
  }
}
