package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import com.rivanne.transport.DeferredTask;
import com.rivanne.transport.FrameDecoder;
import com.rivanne.transport.FrameEncoder;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Connection} that is one stream of a {@link SharedLink}. Owned by the application's event
 * loop, which reaches the link's loop only through tasks.
 *
 * <p>Flow control is by credit: at most {@link #WINDOW_BYTES} are sent but not yet delivered. So
 * the link can always read its socket, and a stalled stream blocks no other.
 */
final class LinkStream implements Connection {
  /** Equals the largest send buffer that Linux gives a socket by default. */
  static final int WINDOW_BYTES = 4 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(LinkStream.class);
  private static final int MIN_GRANT_BYTES = WINDOW_BYTES / 16;
  private static final int RETAINED_BUFFER_BYTES = 1 << 20;

  private final NettyEventLoop loop;
  private final int peerNodeId;
  private final NettyEventLoop linkLoop;
  // Called only on linkLoop.
  private final StreamRelay relay;
  private final Consumer<ByteWriter> dataWriter;
  private final DeferredTask flushTask;
  private final FrameEncoder encoder = new FrameEncoder(RETAINED_BUFFER_BYTES);
  private final FrameDecoder decoder = new FrameDecoder(MAX_FRAME_BYTES, RETAINED_BUFFER_BYTES);
  private final Queue<StreamSegment> unsentSegments = new ArrayDeque<>();
  private ConnectionHandler handler = (connection, frame) -> {};
  private long unsentBytes;
  // Stays 0 until the stream opens.
  private long creditBytes;
  // Received, but not yet returned to the peer as credit.
  private int ungrantedBytes;
  private boolean readingEnabled = true;
  private boolean closed;

  LinkStream(NettyEventLoop loop, NettyEventLoop linkLoop, int peerNodeId, StreamRelay relay) {
    this.loop = loop;
    this.peerNodeId = peerNodeId;
    this.linkLoop = linkLoop;
    this.relay = relay;
    dataWriter = relay::sendData;
    flushTask = new DeferredTask(loop, this::flushFrames);
  }

  @Override
  public int getPeerNodeId() {
    return peerNodeId;
  }

  @Override
  public ByteWriter beginFrame() {
    return encoder.beginFrame();
  }

  @Override
  public ByteWriter beginOrExtendFrame(long header) {
    return encoder.beginOrExtendFrame(header);
  }

  @Override
  public void endFrame() {
    encoder.endFrame(this);
    flushTask.requestRun();
  }

  @Override
  public void failFrame(RuntimeException failure) {
    LOGGER.error(
        "Closing a stream to node {}, for which a frame cannot be encoded", peerNodeId, failure);
    encoder.discardOpenFrame();
    closeLocally(UNENCODABLE_FRAME + failure.getMessage());
  }

  @Override
  public long getQueuedBytes() {
    return encoder.getLength() + unsentBytes;
  }

  @Override
  public void setReadingEnabled(boolean enabled) {
    if (enabled && !readingEnabled) {
      loop.execute(this::deliverFrames);
    }
    readingEnabled = enabled;
  }

  @Override
  public void close() {
    closeLocally(CLOSED_LOCALLY);
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  void onOpen() {
    if (!closed) {
      onCredit(WINDOW_BYTES);
      handler.onOpen(this);
    }
  }

  void onCredit(int byteCount) {
    creditBytes += byteCount;
    sendSegments();
  }

  void onData(ByteWriter bytes) {
    if (!closed) {
      loop.beginStep(handler);
      loop.countReadSocket(PeerKind.NODE);
      decoder.getBuffer().writeBytes(bytes);
      ungrantedBytes += bytes.getLength();
      deliverFrames();
    }
  }

  /** Delivers the frames that preceded the close, even if reading is disabled. */
  void onRemoteClose(String reason) {
    readingEnabled = true;
    deliverFrames();
    markClosed(reason);
  }

  @Override
  public void flushFrames() {
    int length = closed ? 0 : encoder.getLength();
    for (int offset = 0; offset < length; offset += StreamSegment.MAX_BYTES) {
      int byteCount = Math.min(StreamSegment.MAX_BYTES, length - offset);
      unsentSegments.add(
          StreamSegment.copyBytes(encoder.getArray(), offset, byteCount, dataWriter));
    }
    unsentBytes += length;
    encoder.clear();
    sendSegments();
  }

  private void sendSegments() {
    while (!unsentSegments.isEmpty() && unsentSegments.element().getLength() <= creditBytes) {
      StreamSegment segment = unsentSegments.remove();
      creditBytes -= segment.getLength();
      unsentBytes -= segment.getLength();
      segment.submitTo(linkLoop);
    }
  }

  private void deliverFrames() {
    if (!readingEnabled) {
      return;
    }
    try {
      ByteReader frame;
      while (!closed && (frame = decoder.pollFrame()) != null) {
        handler.onFrame(this, frame);
      }
      grantCreditIfDue();
    } catch (MalformedDataException exception) {
      LOGGER.warn("Malformed frame from node {}", peerNodeId, exception);
      encoder.discardOpenFrame();
      closeLocally("malformed frame: " + exception.getMessage());
    } catch (Throwable failure) {
      loop.reportFailure(failure);
      encoder.discardOpenFrame();
      closeLocally("frame handler failed: " + failure);
    }
  }

  private void grantCreditIfDue() {
    int byteCount = ungrantedBytes;
    if (byteCount >= MIN_GRANT_BYTES) {
      ungrantedBytes = 0;
      linkLoop.execute(() -> relay.sendCredit(byteCount));
    }
  }

  private void closeLocally(String reason) {
    if (!closed) {
      flushFrames();
      markClosed(reason);
      linkLoop.execute(relay::sendClose);
    }
  }

  private void markClosed(String reason) {
    if (!closed) {
      closed = true;
      unsentSegments.clear();
      unsentBytes = 0;
      loop.defer(() -> handler.onClose(this, reason));
    }
  }
}
