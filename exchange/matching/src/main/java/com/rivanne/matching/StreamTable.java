package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The highest decided sequence of each client stream, which keeps a delayed or resent request from
 * applying after a later one. Owned by the shard's event loop.
 *
 * <p>A stream moves to the slot that its {@linkplain RequestRecord#getAlias alias} names, so its
 * later requests need no hash lookup. No result depends on the slots.
 *
 * <p>A full table evicts an idle stream by the second-chance algorithm, which depends only on the
 * log. An evicted stream counts as new.
 */
final class StreamTable {
  private static final int STREAM_ID = 0;
  // The stream's sequence, which is positive, and IDLE_FLAG.
  private static final int STATE = 1;
  private static final int SLOT_WORDS = 2;
  private static final long IDLE_FLAG = Long.MIN_VALUE;
  private static final long CLOSED_SEQUENCE = Long.MAX_VALUE;
  private static final int NO_SLOT = -1;

  private final long hashSeed;
  private final IntSupplier maxStreams;
  // The order in which the eviction cursor visits streams.
  private final LongArrayList evictionRing = new LongArrayList();
  private int evictionCursor;
  // The key is the result of hashStreamId.
  private final Long2LongHashMap slotsByHash = new Long2LongHashMap(NO_SLOT);
  // The first streamCount slots are in use.
  private long[] words = new long[SLOT_WORDS];
  private int streamCount;
  private int selectedSlot;

  // Only written, so that the compiler cannot remove the loads of preloadStreams.
  @SuppressWarnings("UnusedVariable")
  private long loadSink;

  StreamTable(long hashSeed, IntSupplier maxStreams) {
    this.hashSeed = hashSeed;
    this.maxStreams = maxStreams;
  }

  /** Reads the slots of the window's streams into the CPU cache. */
  void preloadStreams(RecordWindow window) {
    long sum = 0;
    for (int index = 0; index < window.getCount(); index++) {
      RequestRecord record = window.getRecord(index);
      int alias = record.getAlias();
      int slot = alias == RequestRecord.NO_ALIAS ? findSlot(record.getStreamId()) : alias;
      sum += words[(slot * SLOT_WORDS) & (words.length - 1)];
    }
    loadSink = sum;
  }

  /** Returns whether deciding {@code record} now keeps the send order of its stream. */
  boolean isInOrder(RequestRecord record) {
    int alias = record.getAlias();
    selectedSlot =
        alias < streamCount && words[alias * SLOT_WORDS + STREAM_ID] == record.getStreamId()
            ? alias
            : moveStream(record.getStreamId(), alias);
    long highestSequence = getSelectedSequence();
    return record.getSequence() > highestSequence
        && (record.getSequence() == highestSequence + 1 || !record.isPredecessorRequired());
  }

  /** Returns whether the stream has passed {@code record}, which {@link #isInOrder} just read. */
  boolean hasPassed(RequestRecord record) {
    return record.getSequence() <= getSelectedSequence();
  }

  /** Records that {@code record}, which {@link #isInOrder} has just accepted, is decided. */
  void advanceStream(RequestRecord record) {
    if (selectedSlot != NO_SLOT) {
      words[selectedSlot * SLOT_WORDS + STATE] = record.getSequence();
    } else {
      insertStream(record.getStreamId(), record.getSequence());
    }
  }

  /** Makes every later request of the streams that {@code entry} lists out of order. */
  void closeStreams(ByteReader entry) {
    ListCodec.readList(entry, ByteReader::readLong).forEach(this::closeStream);
  }

  private void closeStream(long streamId) {
    int slot = findSlot(streamId);
    if (slot == NO_SLOT) {
      insertStream(streamId, CLOSED_SEQUENCE);
    } else {
      words[slot * SLOT_WORDS + STATE] = CLOSED_SEQUENCE;
    }
  }

  boolean isClosed(long streamId) {
    int slot = findSlot(streamId);
    return slot != NO_SLOT && (words[slot * SLOT_WORDS + STATE] & ~IDLE_FLAG) == CLOSED_SEQUENCE;
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    long[] wordsCopy = Arrays.copyOf(words, streamCount * SLOT_WORDS);
    long[] streamIds = evictionRing.toLongArray();
    int cursor = evictionCursor;
    return writer -> {
      Long2LongHashMap statesByHash = new Long2LongHashMap(0);
      for (int offset = 0; offset < wordsCopy.length; offset += SLOT_WORDS) {
        statesByHash.put(hashStreamId(wordsCopy[offset + STREAM_ID]), wordsCopy[offset + STATE]);
      }
      writer.writeVarInt(cursor);
      writer.writeVarInt(streamIds.length);
      for (long streamId : streamIds) {
        long state = statesByHash.get(hashStreamId(streamId));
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

  long estimateHeapBytes() {
    return (words.length + evictionRing.capacity() + 2L * slotsByHash.capacity()) * Long.BYTES;
  }

  private long getSelectedSequence() {
    return selectedSlot == NO_SLOT ? 0 : words[selectedSlot * SLOT_WORDS + STATE] & ~IDLE_FLAG;
  }

  /** Swaps a stream into {@code targetSlot} if that is in use, and returns its slot or NO_SLOT. */
  private int moveStream(long streamId, int targetSlot) {
    int slot = findSlot(streamId);
    if (slot == NO_SLOT || targetSlot >= streamCount) {
      return slot;
    }
    long state = words[slot * SLOT_WORDS + STATE];
    int targetOffset = targetSlot * SLOT_WORDS;
    setSlot(slot, words[targetOffset + STREAM_ID], words[targetOffset + STATE]);
    setSlot(targetSlot, streamId, state);
    return targetSlot;
  }

  private void insertStream(long streamId, long state) {
    if (streamCount < maxStreams.getAsInt()) {
      addStream(streamId, state);
    } else {
      replaceIdleStream(streamId, state);
    }
  }

  private void addStream(long streamId, long state) {
    evictionRing.addLong(streamId);
    if (streamCount * SLOT_WORDS == words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    setSlot(streamCount++, streamId, state);
  }

  private void replaceIdleStream(long streamId, long state) {
    while (true) {
      int ringIndex = evictionCursor;
      evictionCursor = (ringIndex + 1) % streamCount;
      int slot = findSlot(evictionRing.getLong(ringIndex));
      if ((words[slot * SLOT_WORDS + STATE] & IDLE_FLAG) != 0) {
        slotsByHash.remove(hashStreamId(evictionRing.setLong(ringIndex, streamId)));
        setSlot(slot, streamId, state);
        return;
      }
      words[slot * SLOT_WORDS + STATE] |= IDLE_FLAG;
    }
  }

  private void setSlot(int slot, long streamId, long state) {
    words[slot * SLOT_WORDS + STREAM_ID] = streamId;
    words[slot * SLOT_WORDS + STATE] = state;
    slotsByHash.put(hashStreamId(streamId), slot);
  }

  private int findSlot(long streamId) {
    return (int) slotsByHash.get(hashStreamId(streamId));
  }

  /** A bijection, which keeps clients from choosing stream IDs that collide in a map. */
  private long hashStreamId(long streamId) {
    return BitMixer.mixBits(streamId + hashSeed);
  }
}
