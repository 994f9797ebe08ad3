package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.MarketData;
import com.rivanne.transport.Connection;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The market data messages between a gateway loop and the leader of a shard. */
public sealed interface MarketMessage {
  int shard();

  /** To the leader: replaces the instruments of the link's feed. */
  record Filter(int shard, BitSet instrumentIds) implements MarketMessage {}

  /**
   * To the leader: asks for the trades after {@code afterSequence} or, with a {@code position}, for
   * price levels.
   */
  record PageQuery(
      int shard,
      long pageId,
      BitSet instrumentIds,
      long afterSequence,
      @Nullable BookPosition position)
      implements MarketMessage {}

  /**
   * To the gateway: the answer to a {@link PageQuery}, in order with the feed.
   *
   * @param nextPosition null while the trades have not reached the feed
   */
  record Page(int shard, long pageId, @Nullable BookPosition nextPosition, MarketData data)
      implements MarketMessage {}

  /** To the gateway: the next events of the filter's instruments. */
  record Feed(int shard, MarketData data) implements MarketMessage {}

  /** To the gateway: the link was too slow, so events were lost and its filter is now empty. */
  record Overflow(int shard) implements MarketMessage {}

  /** The ordinal is the code on the wire. */
  enum Type {
    FILTER,
    PAGE_QUERY,
    PAGE,
    FEED,
    OVERFLOW
  }

  static MarketMessage readFrom(ByteReader frame) {
    int shard = frame.readVarInt();
    return switch (frame.readEnum(Type.values())) {
      case FILTER -> new Filter(shard, BitSet.valueOf(frame.readByteArray()));
      case PAGE_QUERY ->
          new PageQuery(
              shard,
              frame.readVarLong(),
              BitSet.valueOf(frame.readByteArray()),
              frame.readSignedVarLong(),
              BookPosition.readNullable(frame));
      case PAGE ->
          new Page(
              shard, frame.readVarLong(), BookPosition.readNullable(frame), readData(shard, frame));
      case FEED -> new Feed(shard, readData(shard, frame));
      case OVERFLOW -> new Overflow(shard);
    };
  }

  default void send(Connection connection) {
    ByteWriter frame = ShardMessageType.MARKET.beginFrame(connection);
    frame.writeVarInt(shard());
    switch (this) {
      case Filter filter -> {
        frame.writeByte(Type.FILTER.ordinal());
        frame.writeByteArray(filter.instrumentIds().toByteArray());
      }
      case PageQuery query -> {
        frame.writeByte(Type.PAGE_QUERY.ordinal());
        frame.writeVarLong(query.pageId());
        frame.writeByteArray(query.instrumentIds().toByteArray());
        frame.writeSignedVarLong(query.afterSequence());
        BookPosition.writeNullable(frame, query.position());
      }
      case Page page -> {
        frame.writeByte(Type.PAGE.ordinal());
        frame.writeVarLong(page.pageId());
        BookPosition.writeNullable(frame, page.nextPosition());
        writeData(frame, page.data());
      }
      case Feed feed -> {
        frame.writeByte(Type.FEED.ordinal());
        writeData(frame, feed.data());
      }
      case Overflow _ -> frame.writeByte(Type.OVERFLOW.ordinal());
    }
    connection.endFrame();
  }

  private static MarketData readData(int shard, ByteReader frame) {
    return MarketData.wrap(shard, frame.readSignedVarLong(), frame);
  }

  private static void writeData(ByteWriter frame, MarketData data) {
    frame.writeSignedVarLong(data.reportSequence());
    data.copyEventsTo(frame);
  }
}
