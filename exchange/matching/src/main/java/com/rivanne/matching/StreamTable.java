package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.collections.LongArrayList;

/**
 * The highest decided sequence of each client stream, which keeps a delayed or resent request from
 * applying after a later one. Owned by the shard's event loop.
 *
 * <p>A full table evicts an idle stream by the second-chance algorithm, which depends only on the
 * log. An evicted stream counts as new.
 */
final class StreamTable {
  private static final int STREAM_ID = 0;
  // The stream's sequence, which is positive, and IDLE_FLAG. Zero in an empty slot.
  private static final int STATE = 1;
  private static final int SLOT_WORDS = 2;
  private static final int INITIAL_SLOT_COUNT = 8;
  private static final long IDLE_FLAG = Long.MIN_VALUE;

  private final long hashMultiplier;
  private final IntSupplier maxStreams;
  // The order in which the eviction cursor visits streams. It does not depend on the hash.
  private final LongArrayList evictionRing = new LongArrayList();
  private int evictionCursor;
  // A linear-probing table, at most half full. A slot is addressed by its first word.
  private long[] slots = new long[INITIAL_SLOT_COUNT * SLOT_WORDS];
  private int selectedSlot;

  // Only written, so that the compiler cannot remove the loads of preloadStreams.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  StreamTable(long hashSeed, IntSupplier maxStreams) {
    this.maxStreams = maxStreams;
    hashMultiplier = BitMixer.mixBits(hashSeed) | 1;
  }

  /** Reads the slots of the window's streams into the CPU cache. */
  void preloadStreams(RecordWindow window) {
    long sum = 0;
    for (int index = 0; index < window.getCount(); index++) {
      sum += slots[getHomeSlot(slots, window.getRecord(index).getStreamId())];
    }
    loadSink = sum;
  }

  /** Returns whether deciding {@code record} now keeps the send order of its stream. */
  boolean isInOrder(RequestRecord record) {
    selectedSlot = findSlot(slots, record.getStreamId());
    long highestSequence = slots[selectedSlot + STATE] & ~IDLE_FLAG;
    return record.getSequence() > highestSequence
        && (!record.isPredecessorRequired() || record.getSequence() == highestSequence + 1);
  }

  /** Returns whether the stream has passed {@code record}, which {@link #isInOrder} just read. */
  boolean hasPassed(RequestRecord record) {
    return record.getSequence() <= (slots[selectedSlot + STATE] & ~IDLE_FLAG);
  }

  /** Records that {@code record}, which {@link #isInOrder} has just accepted, is decided. */
  void advanceStream(RequestRecord record) {
    if (slots[selectedSlot + STATE] != 0) {
      slots[selectedSlot + STATE] = record.getSequence();
    } else if (evictionRing.size() < maxStreams.getAsInt()) {
      addStream(record.getStreamId(), record.getSequence());
    } else {
      evictionRing.setLong(evictStream(), record.getStreamId());
      putState(record.getStreamId(), record.getSequence());
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    long[] table = slots.clone();
    long[] streamIds = evictionRing.toLongArray();
    int cursor = evictionCursor;
    return writer -> {
      writer.writeVarInt(cursor);
      writer.writeVarInt(streamIds.length);
      for (long streamId : streamIds) {
        long state = table[findSlot(table, streamId) + STATE];
        writer.writeLong(streamId);
        writer.writeVarLong(state & ~IDLE_FLAG);
        writer.writeBoolean((state & IDLE_FLAG) == 0);
      }
    };
  }

  /** Loads the output of {@link #captureState} into this empty table. */
  void restoreState(ByteReader reader) {
    evictionCursor = reader.readVarInt();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      addStream(reader.readLong(), reader.readVarLong() | (reader.readBoolean() ? 0 : IDLE_FLAG));
    }
  }

  private void addStream(long streamId, long state) {
    evictionRing.addLong(streamId);
    if (2 * evictionRing.size() * SLOT_WORDS > slots.length) {
      long[] oldSlots = slots;
      slots = new long[2 * oldSlots.length];
      for (int slot = 0; slot < oldSlots.length; slot += SLOT_WORDS) {
        if (oldSlots[slot + STATE] != 0) {
          putState(oldSlots[slot + STREAM_ID], oldSlots[slot + STATE]);
        }
      }
    }
    putState(streamId, state);
  }

  /** Removes an idle stream from the table, and returns its index in the ring. */
  private int evictStream() {
    while (true) {
      int ringIndex = evictionCursor;
      evictionCursor = (ringIndex + 1) % evictionRing.size();
      int slot = findSlot(slots, evictionRing.getLong(ringIndex));
      if ((slots[slot + STATE] & IDLE_FLAG) != 0) {
        clearSlot(slot);
        return ringIndex;
      }
      slots[slot + STATE] |= IDLE_FLAG;
    }
  }

  /** Also reinserts the following streams, whose probe sequences may cross the slot. */
  private void clearSlot(int clearedSlot) {
    slots[clearedSlot + STATE] = 0;
    for (int slot = getNextSlot(slots, clearedSlot);
        slots[slot + STATE] != 0;
        slot = getNextSlot(slots, slot)) {
      long state = slots[slot + STATE];
      slots[slot + STATE] = 0;
      putState(slots[slot + STREAM_ID], state);
    }
  }

  private void putState(long streamId, long state) {
    int slot = findSlot(slots, streamId);
    slots[slot + STREAM_ID] = streamId;
    slots[slot + STATE] = state;
  }

  /** Returns the slot of {@code streamId}, or the empty slot in which it belongs. */
  private int findSlot(long[] table, long streamId) {
    int slot = getHomeSlot(table, streamId);
    while (table[slot + STREAM_ID] != streamId && table[slot + STATE] != 0) {
      slot = getNextSlot(table, slot);
    }
    return slot;
  }

  private int getHomeSlot(long[] table, long streamId) {
    // A stream ID is a hash already, which the secret multiplier only makes unpredictable.
    return (int) ((hashMultiplier * streamId) >>> Integer.SIZE) & (table.length - SLOT_WORDS);
  }

  private static int getNextSlot(long[] table, int slot) {
    return (slot + SLOT_WORDS) & (table.length - 1);
  }
}
