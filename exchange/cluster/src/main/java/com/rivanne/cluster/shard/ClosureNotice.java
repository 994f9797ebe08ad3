package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.transport.Connection;
import java.util.List;

/** Streams of which no shard may execute a further request; see {@link ClosedStreams}. */
public record ClosureNotice(List<Closure> closures) {
  /** {@code logicalTime} exceeds that of every closure that the announcing gateway loop knew. */
  public record Closure(long logicalTime, long streamId) {
    private static Closure readFrom(ByteReader frame) {
      return new Closure(frame.readVarLong(), frame.readLong());
    }

    private void writeTo(ByteWriter frame) {
      frame.writeVarLong(logicalTime);
      frame.writeLong(streamId);
    }
  }

  public static ClosureNotice readFrom(ByteReader frame) {
    return new ClosureNotice(ListCodec.readList(frame, Closure::readFrom));
  }

  /** Sends nothing if there is no closure. */
  public void send(Connection connection) {
    if (!closures.isEmpty()) {
      ByteWriter frame = ShardMessageType.CLOSURES.beginFrame(connection);
      ListCodec.writeList(frame, closures, Closure::writeTo);
      connection.endFrame();
    }
  }
}
