package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import com.rivanne.transport.ConnectionHandler;
import io.netty.util.collection.IntObjectHashMap;
import io.netty.util.collection.IntObjectMap;
import org.jspecify.annotations.Nullable;

/**
 * One end of a socket that carries the streams of one service between all event loops of two nodes.
 * Owned by the link loop. See journal/decisions/performance/shared-links.md.
 *
 * <p>A frame is its {@link FrameType} as one byte, a 32-bit stream ID, and the type's content. The
 * dialer assigns the IDs. Frames of a stream that has closed here are ignored.
 *
 * <p>The listener checks identity and incarnations again for each {@code OPEN}. Without a {@code
 * REPLY} after 1 s, the dialer closes the socket and all its streams. A {@code DATA} frame has up
 * to 16 KiB, and at most 4 MiB of a stream are undelivered. The socket closes with its last stream.
 */
abstract class SharedLink implements ConnectionHandler {
  private static final FrameType[] FRAME_TYPES = FrameType.values();

  private final IntObjectMap<StreamRelay> relayByStreamId = new IntObjectHashMap<>();

  /** The ordinal is the code on the wire. */
  enum FrameType {
    /** From the dialer: the index of the target loop, 32 bits. */
    OPEN,
    /** From the listener: a {@link Preamble.Reply} byte. */
    REPLY,
    /** The next bytes of the stream. */
    DATA,
    /** How many more bytes the receiver of this frame may send, 32 bits. */
    CREDIT,
    /** No content. */
    CLOSE
  }

  abstract Connection getConnection();

  /** Handles {@code OPEN} or {@code REPLY}, and returns false if this end does not expect it. */
  abstract boolean handleOpeningFrame(FrameType type, int streamId, ByteReader content);

  @Override
  public final void onFrame(Connection connection, ByteReader frame) {
    FrameType type = frame.readEnum(FRAME_TYPES);
    int streamId = frame.readInt();
    StreamRelay relay = findRelay(streamId);
    if (type == FrameType.OPEN || type == FrameType.REPLY) {
      if (!handleOpeningFrame(type, streamId, frame)) {
        throw new MalformedDataException("unexpected " + type + " frame for stream " + streamId);
      }
    } else if (relay != null) {
      switch (type) {
        case DATA -> relay.deliverData(frame);
        case CREDIT -> relay.deliverCredit(frame.readInt());
        default -> {
          relay.deliverClose("closed by peer");
          removeRelay(streamId);
        }
      }
    }
  }

  @Override
  public void onClose(Connection connection, String reason) {
    relayByStreamId.values().forEach(relay -> relay.deliverClose(reason));
    relayByStreamId.clear();
  }

  /** The caller appends the content, and ends the frame on {@link #getConnection}. */
  final ByteWriter beginFrame(FrameType type, int streamId) {
    ByteWriter frame = getConnection().beginFrame();
    frame.writeByte(type.ordinal());
    frame.writeInt(streamId);
    return frame;
  }

  final void addRelay(int streamId, StreamRelay relay) {
    relayByStreamId.put(streamId, relay);
    relay.attachToLink(this, streamId);
  }

  final @Nullable StreamRelay findRelay(int streamId) {
    return relayByStreamId.get(streamId);
  }

  final boolean hasStreams() {
    return !relayByStreamId.isEmpty();
  }

  void removeRelay(int streamId) {
    relayByStreamId.remove(streamId);
  }
}
