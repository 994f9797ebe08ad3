package com.rivanne.benchmarks;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.LittleEndian;
import com.rivanne.gateway.dispatch.SessionProtocol;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.ReportTopic;
import com.rivanne.protocol.wire.Logon;
import com.rivanne.protocol.wire.MessageEncoder;
import com.rivanne.protocol.wire.PackedReport;
import com.rivanne.protocol.wire.Subscribe;
import com.rivanne.testkit.BufferedConnection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.EventLoop;
import com.rivanne.transport.FrameEncoder;
import java.util.function.LongUnaryOperator;

/** A gateway's connection to one firm in {@link ResumeBenchmark}, which checks what it gets. */
final class ResumedSession extends BufferedConnection {
  // 25 MB/s, which the busiest connection reached between separate machines.
  private static final long NS_PER_BYTE = 40;

  private final EventLoop loop;
  private final int firm;
  private final LongUnaryOperator sequenceToTimeNs;
  private final PackedReport report = new PackedReport();
  private long cursor = Long.MAX_VALUE;
  private long lastSequence;
  private long missingSequenceSum;
  private long subscribedAtNs;
  private long drainedAtNs;
  private long maxDelayNs;
  private boolean isReadScheduled;

  ResumedSession(EventLoop loop, int firm, LongUnaryOperator sequenceToTimeNs) {
    super(1 << 10);
    this.loop = loop;
    this.firm = firm;
    this.sequenceToTimeNs = sequenceToTimeNs;
  }

  void setCursor(long sequence) {
    cursor = sequence;
    lastSequence = sequence;
  }

  /** Call for each of the firm's fills, when the shard makes it. */
  void expectFill(long sequence) {
    missingSequenceSum += sequence > cursor ? sequence : 0;
  }

  boolean hasAllFills() {
    return missingSequenceSum == 0;
  }

  /** Returns the longest time that a fill took once it existed and the firm had subscribed. */
  long getMaxDelayNs() {
    return maxDelayNs;
  }

  void subscribe(SessionProtocol protocol, String token) {
    subscribedAtNs = loop.getTimeNs();
    ConnectionHandler handler = protocol.acceptConnection(this);
    MessageEncoder encoder = new MessageEncoder();
    ByteWriter frame = new ByteWriter();
    encoder.writeLogon(frame, new Logon(token, firm, 0, 0));
    handler.onFrame(this, new ByteReader(frame.toByteArray()));
    frame.clear();
    encoder.writeSubscribe(
        frame,
        new Subscribe(
            FirmSet.of(firm), ReportTopic.FILLS.getMask(), new long[] {cursor}, 0, true, true));
    handler.onFrame(this, new ByteReader(frame.toByteArray()));
  }

  @Override
  public void endFrame() {
    super.endFrame();
    if (!isReadScheduled) {
      isReadScheduled = true;
      loop.execute(this::readFrames);
    }
  }

  @Override
  public long getQueuedBytes() {
    return super.getQueuedBytes() + Math.max(0, drainedAtNs - loop.getTimeNs()) / NS_PER_BYTE;
  }

  @Override
  public void close() {
    throw new IllegalStateException("the gateway closed the session of firm " + firm);
  }

  private void readFrames() {
    isReadScheduled = false;
    drainedAtNs = Math.max(drainedAtNs, loop.getTimeNs()) + output.getLength() * NS_PER_BYTE;
    ByteReader frame = new ByteReader();
    int offset = 0;
    while (offset < output.getLength()) {
      int length = LittleEndian.getInt(output.getArray(), offset);
      frame.wrap(output.getArray(), offset + FrameEncoder.HEADER_BYTES, length);
      if (frame.readLong() == PackedReport.MESSAGE_HEADER) {
        readFills(frame);
      }
      offset += FrameEncoder.HEADER_BYTES + length;
    }
    output.clear();
  }

  private void readFills(ByteReader frame) {
    long createdAtNs = -1;
    while (frame.hasRemaining()) {
      long sequence = report.readFrom(frame).getSequence();
      if (sequence <= lastSequence) {
        throw new IllegalStateException("fill " + sequence + " follows " + lastSequence);
      }
      lastSequence = sequence;
      missingSequenceSum -= sequence;
      createdAtNs = createdAtNs < 0 ? sequenceToTimeNs.applyAsLong(sequence) : createdAtNs;
    }
    maxDelayNs = Math.max(maxDelayNs, drainedAtNs - Math.max(createdAtNs, subscribedAtNs));
  }
}
