package com.rivanne.protocol.wire;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.MarketEvent;
import java.util.Arrays;

/**
 * A batch of one shard's encoded market events. It refers to {@code bytes} without owning them.
 *
 * @param reportSequence the position in the shard's history through which all trades were sent
 * @param eventBytes the distance between two events, which a later protocol version may raise
 */
public record MarketData(
    int shard, long reportSequence, byte[] bytes, int offset, int eventCount, int eventBytes) {

  /** Wraps the remaining bytes of {@code events}, which {@link MarketEvent#appendTo} wrote. */
  public static MarketData wrap(int shard, long reportSequence, ByteReader events) {
    int eventBytes = MarketEvent.ENCODED_BYTES;
    return new MarketData(
        shard,
        reportSequence,
        events.getArray(),
        events.getPosition(),
        events.getRemaining() / eventBytes,
        eventBytes);
  }

  public static MarketData wrap(int shard, long reportSequence, ByteWriter events) {
    return wrap(shard, reportSequence, new ByteReader(events.getArray(), 0, events.getLength()));
  }

  /** Points {@code view} at the event with {@code index}, and returns it. */
  public MarketEvent getEvent(int index, MarketEvent view) {
    return view.wrap(bytes, offset + index * eventBytes, eventBytes);
  }

  /** Returns a batch that owns a copy of the events from {@code firstIndex} on. */
  public MarketData copyEventsFrom(int firstIndex) {
    byte[] copy =
        Arrays.copyOfRange(
            bytes, offset + firstIndex * eventBytes, offset + eventCount * eventBytes);
    return new MarketData(shard, reportSequence, copy, 0, eventCount - firstIndex, eventBytes);
  }

  public void copyEventsTo(ByteWriter writer) {
    writer.writeBytes(bytes, offset, eventCount * eventBytes);
  }
}
