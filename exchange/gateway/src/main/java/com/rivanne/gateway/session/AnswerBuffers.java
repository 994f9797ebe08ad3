package com.rivanne.gateway.session;

import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.PackedResults;
import com.rivanne.transport.Connection;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.collections.IntArrayList;

/**
 * Collects the packed results and reports of each {@link SessionTable} slot until its connection is
 * written. The buffers are equal blocks of one array, so an append touches one word of its session.
 * {@link Session} makes its checks once, when it opens a buffer. Loop-owned. See
 * journal/decisions/gateway/gateway-forwarding.md.
 */
public final class AnswerBuffers {
  private static final int BUFFER_BYTES = 4096;
  private static final int MAX_BUFFER_COUNT = 1024;
  private static final int MAX_ELEMENT_BYTES = 128;
  // Reports are copied in multiples of this, because the CPU cannot predict their lengths.
  private static final int COPY_UNIT_BYTES = 32;
  private static final long NO_BUFFER = BUFFER_BYTES - 1;
  private static final long ONE_REPORT = 1L << Integer.SIZE;

  // A stack, so that the next buffer is the one most likely to be in the CPU cache.
  private final IntArrayList freeOffsets = new IntArrayList();
  private byte[] bytes = {};
  // For each slot, NO_BUFFER, or its number of reports above the offset of its next element.
  private long[] states = {NO_BUFFER};
  private long highestReportEpoch;

  void setSlotCount(int slotCount) {
    int previousCount = states.length;
    states = Arrays.copyOf(states, slotCount);
    Arrays.fill(states, previousCount, slotCount, NO_BUFFER);
  }

  /** Returns an upper bound on the epochs of all appended reports. */
  long getHighestReportEpoch() {
    return highestReportEpoch;
  }

  public void recordReportEpoch(long epoch) {
    highestReportEpoch = Math.max(highestReportEpoch, epoch);
  }

  /** Returns whether {@code slot} has a buffer in which any element fits. */
  public boolean hasSpace(int slot) {
    return (states[slot] & (BUFFER_BYTES - 1)) < BUFFER_BYTES - MAX_ELEMENT_BYTES;
  }

  /** Gives a buffer to {@code slot}, which must have none. Returns false if all are in use. */
  boolean tryOpenBuffer(int slot) {
    if (freeOffsets.isEmpty() && !tryAddBuffers()) {
      return false;
    }
    states[slot] = freeOffsets.popInt();
    return true;
  }

  /** Requires {@link #hasSpace}. */
  public void appendResult(
      int slot, int shard, long sequence, Reason reason, long orderId, int tradingDay) {
    PackedResults.putResult(
        bytes, (int) states[slot], shard, sequence, reason, orderId, tradingDay);
    states[slot] += PackedResults.ELEMENT_BYTES;
  }

  /** Requires {@link #hasSpace}, and {@link #recordReportEpoch} before the buffer is sent. */
  public void appendReport(int slot, byte[] source, int offset, int length) {
    int copiedBytes = Math.min(BitUtil.align(length, COPY_UNIT_BYTES), source.length - offset);
    long state = states[slot];
    states[slot] = state + ONE_REPORT + length;
    System.arraycopy(source, offset, bytes, (int) state, copiedBytes);
  }

  /** Sends and releases the buffer of {@code slot}, if any. Returns the number of its reports. */
  int sendBuffer(int slot, Connection connection) {
    long state = states[slot];
    if (state == NO_BUFFER) {
      return 0;
    }
    int startOffset = (int) state & -BUFFER_BYTES;
    states[slot] = NO_BUFFER;
    freeOffsets.pushInt(startOffset);
    ByteWriter frame = connection.beginFrame();
    frame.writeLong(PackedReport.MESSAGE_HEADER);
    frame.writeBytes(bytes, startOffset, (int) state - startOffset);
    connection.endFrame();
    return (int) (state / ONE_REPORT);
  }

  private boolean tryAddBuffers() {
    int length = Math.clamp(2L * bytes.length, BUFFER_BYTES, MAX_BUFFER_COUNT * BUFFER_BYTES);
    if (length == bytes.length) {
      return false;
    }
    for (int offset = bytes.length; offset < length; offset += BUFFER_BYTES) {
      freeOffsets.pushInt(offset);
    }
    bytes = Arrays.copyOf(bytes, length);
    return true;
  }
}
