package com.rivanne.transport.netty;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.netty.SharedLink.FrameType;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The link loop's side of one {@link LinkStream}: it turns the stream's tasks into frames of a
 * {@link SharedLink}, and the reverse. Created on any thread, and then owned by the link loop.
 */
final class StreamRelay {
  private final LinkStream stream;
  private final NettyEventLoop streamLoop;
  private final Consumer<ByteWriter> dataReceiver;
  private @Nullable SharedLink link;
  private int streamId;

  StreamRelay(NettyEventLoop linkLoop, NettyEventLoop streamLoop, int peerNodeId) {
    this.streamLoop = streamLoop;
    stream = new LinkStream(streamLoop, linkLoop, peerNodeId, this);
    dataReceiver = stream::onData;
  }

  LinkStream getStream() {
    return stream;
  }

  void attachToLink(SharedLink newLink, int newStreamId) {
    link = newLink;
    streamId = newStreamId;
  }

  void sendData(ByteWriter bytes) {
    getLink().beginFrame(FrameType.DATA, streamId).writeBytes(bytes);
    getLink().getConnection().endFrame();
  }

  void sendCredit(int byteCount) {
    getLink().beginFrame(FrameType.CREDIT, streamId).writeInt(byteCount);
    getLink().getConnection().endFrame();
  }

  void sendClose() {
    getLink().beginFrame(FrameType.CLOSE, streamId);
    getLink().getConnection().endFrame();
    getLink().removeRelay(streamId);
  }

  void deliverOpen() {
    streamLoop.execute(stream::onOpen);
  }

  void deliverData(ByteReader bytes) {
    StreamSegment.copyBytes(
            bytes.getArray(), bytes.getPosition(), bytes.getRemaining(), dataReceiver)
        .submitTo(streamLoop);
  }

  void deliverCredit(int byteCount) {
    streamLoop.execute(() -> stream.onCredit(byteCount));
  }

  void deliverClose(String reason) {
    streamLoop.execute(() -> stream.onRemoteClose(reason));
  }

  private SharedLink getLink() {
    return Objects.requireNonNull(link, "attachToLink was not called");
  }
}
