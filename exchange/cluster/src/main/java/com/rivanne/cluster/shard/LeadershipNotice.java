package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.transport.Connection;

/**
 * States whether the sender leads {@code shard}. Sent for each led shard when a link opens, and
 * whenever a replica starts or stops leading. A leader follows it at once with an empty feed frame.
 *
 * @param tenure identifies a period of leadership on one event loop, and is higher for a later one
 */
public record LeadershipNotice(int shard, long tenure, boolean leading) {
  private static final int MOVE_COUNT_BITS = 24;

  /** Returns the Raft {@code term} in the high bits, and the leader's moves in the low bits. */
  public static long getNextTenure(long term, long previousTenure) {
    return Math.max(term << MOVE_COUNT_BITS, previousTenure + 1);
  }

  public static LeadershipNotice readFrom(ByteReader frame) {
    return new LeadershipNotice(frame.readVarInt(), frame.readVarLong(), frame.readBoolean());
  }

  public long getTerm() {
    return tenure >>> MOVE_COUNT_BITS;
  }

  /** Returns whether this tenure follows {@code earlierTenure} by a move between event loops. */
  public boolean isMoveFrom(long earlierTenure) {
    return leading && tenure == earlierTenure + 1;
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.LEADERSHIP.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(tenure);
    frame.writeBoolean(leading);
    connection.endFrame();
  }
}
