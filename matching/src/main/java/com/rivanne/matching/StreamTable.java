package com.rivanne.matching;

import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.table.HashIndex;
import com.rivanne.matching.table.RecordPool;
import com.rivanne.protocol.ClientOrderId;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * The highest decided sequence of each client stream, which keeps a delayed or resent request from
 * applying after a later one. Owned by the shard's event loop.
 *
 * <p>A full table evicts an idle stream by the second-chance algorithm, which depends only on the
 * log. An evicted stream counts as new.
 */
final class StreamTable {
  private static final int STREAM_ID = 0;
  private static final int SEQUENCE = 1;
  private static final int RECENTLY_USED = 2;
  private static final int WORD_COUNT = 3;

  private final long hashSeed;
  private final RecordPool streams = new RecordPool(WORD_COUNT);
  private final HashIndex index = new HashIndex();
  private final IntPredicate streamMatcher = this::isSelectedStream;
  private int evictionCursor;
  // The last lookup, cached because each request needs it twice.
  private long selectedStreamId;
  private int selectedStream = RecordPool.NONE;

  StreamTable(long hashSeed) {
    this.hashSeed = hashSeed;
  }

  /** Returns whether deciding {@code record} now keeps the send order of its stream. */
  boolean isInOrder(RequestRecord record) {
    int stream = selectStream(record.getStreamId());
    long highestSequence = stream == RecordPool.NONE ? 0 : streams.getWord(stream, SEQUENCE);
    return record.getSequence() > highestSequence
        && (!record.isPredecessorRequired() || record.getSequence() == highestSequence + 1);
  }

  /** Records that {@code record}, which is in order, has a final result. */
  void advanceStream(RequestRecord record, int maxStreams) {
    long streamId = record.getStreamId();
    if (selectStream(streamId) == RecordPool.NONE) {
      selectedStream =
          streams.getIndexLimit() < maxStreams ? streams.allocateRecord() : evictStream();
      assignStream(selectedStream, streamId);
    }
    streams.setWord(selectedStream, SEQUENCE, record.getSequence());
    streams.setWord(selectedStream, RECENTLY_USED, 1);
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    RecordPool copy = streams.captureCopy();
    int cursor = evictionCursor;
    return writer -> {
      writer.writeVarInt(cursor);
      writer.writeVarInt(copy.getIndexLimit());
      for (int stream = 0; stream < copy.getIndexLimit(); stream++) {
        writer.writeLong(copy.getWord(stream, STREAM_ID));
        writer.writeVarLong(copy.getWord(stream, SEQUENCE));
        writer.writeVarLong(copy.getWord(stream, RECENTLY_USED));
      }
    };
  }

  /** Loads the output of {@link #captureState} into this empty table. */
  void restoreState(ByteReader reader) {
    evictionCursor = reader.readVarInt();
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      int stream = streams.allocateRecord();
      assignStream(stream, reader.readLong());
      streams.setWord(stream, SEQUENCE, reader.readVarLong());
      streams.setWord(stream, RECENTLY_USED, reader.readVarLong());
    }
  }

  private int selectStream(long streamId) {
    if (selectedStream == RecordPool.NONE || selectedStreamId != streamId) {
      selectedStreamId = streamId;
      selectedStream = index.findEntry(hashStreamId(streamId), streamMatcher);
    }
    return selectedStream;
  }

  private boolean isSelectedStream(int stream) {
    return streams.getWord(stream, STREAM_ID) == selectedStreamId;
  }

  private void assignStream(int stream, long streamId) {
    streams.setWord(stream, STREAM_ID, streamId);
    index.addEntry(hashStreamId(streamId), stream);
  }

  private int evictStream() {
    while (true) {
      int stream = evictionCursor;
      evictionCursor = (stream + 1) % streams.getIndexLimit();
      if (streams.getWord(stream, RECENTLY_USED) == 0) {
        index.removeEntry(hashStreamId(streams.getWord(stream, STREAM_ID)), stream);
        return stream;
      }
      streams.setWord(stream, RECENTLY_USED, 0);
    }
  }

  private int hashStreamId(long streamId) {
    return (int) ClientOrderId.hashNumber(hashSeed + streamId);
  }
}
