package com.rivanne.transport;

import com.rivanne.codec.ByteWriter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An ordered, reliable stream of frames in each direction. Owned by one event loop. */
public interface Connection {
  /** The peer ID of a client or an operator. */
  int NO_NODE = -1;

  /** The largest frame payload between nodes. */
  int MAX_FRAME_BYTES = 8 << 20;

  /** Part of the close reason if the peer's release has another transport version. */
  String INCOMPATIBLE_RELEASE = "the two processes are of releases that cannot run together";

  /** Starts the close reason after {@link #failFrame}. */
  String UNENCODABLE_FRAME = "cannot encode a frame: ";

  /** The close reason after {@link #close}. */
  String CLOSED_LOCALLY = "closed locally";

  /** Returns the authenticated node ID of the peer, or {@link #NO_NODE}. */
  int getPeerNodeId();

  /** Returns the peer's network address, for the event log. */
  default String describeAddress() {
    return "";
  }

  /** Returns the subject and serial number of the peer's certificate, if it has shown one. */
  default String describeCertificate() {
    return "";
  }

  /**
   * Starts a frame. The caller appends the payload to the returned writer, which may already hold
   * earlier frames, and then calls {@link #endFrame}. Frames written while connecting are sent once
   * the connection opens; frames written after it closed are discarded.
   */
  ByteWriter beginFrame();

  /**
   * Like {@link #beginFrame} followed by writing {@code header}, but may instead reopen the
   * previous frame if that starts with the same header. For messages that are a header and a list.
   */
  default ByteWriter beginOrExtendFrame(long header) {
    ByteWriter writer = beginFrame();
    writer.writeLong(header);
    return writer;
  }

  /** A frame above {@link #MAX_FRAME_BYTES} is handled as by {@link #failFrame}. */
  void endFrame();

  /**
   * Discards the open frame, which cannot be encoded, and closes. The peer's request then fails,
   * and this process keeps running. Implementations for tests throw {@code failure} instead.
   */
  default void failFrame(RuntimeException failure) {
    throw failure;
  }

  /** Sends the frame that {@code encoder} writes, or calls {@link #failFrame} if that throws. */
  default void sendAnswer(Consumer<ByteWriter> encoder) {
    ByteWriter frame = beginFrame();
    try {
      encoder.accept(frame);
    } catch (RuntimeException failure) {
      failFrame(failure);
      return;
    }
    endFrame();
  }

  /**
   * Like {@link #endFrame}, for a frame that many connections get at the same moment. It leaves
   * with the connection's next other frame, or else within about 50 ms.
   */
  default void endLowPriorityFrame() {
    endFrame();
  }

  /**
   * Writes the ended frames now, for a caller whose loop iteration is overlong. An implementation
   * whose iterations take no time, or that has no peer with a timeout, may leave them queued.
   */
  default void flushFrames() {}

  /**
   * Returns the bytes written but not yet accepted by the socket. The transport never drops a
   * frame, so each sender must bound this number.
   */
  long getQueuedBytes();

  /** Returns true if the connection is known to be closed, even before {@code onClose} has run. */
  default boolean isClosed() {
    return false;
  }

  /** Stops or resumes reading from the socket. Frames already read may still be delivered. */
  void setReadingEnabled(boolean enabled);

  /**
   * Continues both streams, unnoticed by the peer, in a new connection that {@code acceptor} gets
   * on {@code target}, another loop of this host. This connection then behaves as after {@link
   * #close}. If the peer closes meanwhile, {@code acceptor} may not be called. Must not be called
   * while a frame is being delivered.
   *
   * @return false, with nothing changed, unless the socket is open and accepts all queued frames
   */
  default boolean tryMoveToLoop(EventLoop target, Acceptor acceptor) {
    return false;
  }

  /**
   * Stops reading, and returns a lease for {@code borrower}, another loop of this host. The handler
   * still gets every frame on this loop. Closing revokes the lease. For {@link
   * OffloadableConnection}.
   *
   * @return null, with nothing changed, unless the socket is open and accepts all queued frames
   */
  default @Nullable SocketLease tryLendSocket(EventLoop borrower) {
    return null;
  }

  /**
   * Sends queued frames if the socket accepts them at once, and closes. No further frame is
   * delivered; {@code onClose} follows later, never during this call. Idempotent.
   */
  void close();

  /** As {@link #close}, but lets both ends discard the frames that the peer has not yet read. */
  default void abort() {
    close();
  }
}
