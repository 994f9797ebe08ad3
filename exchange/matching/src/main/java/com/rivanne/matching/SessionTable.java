package com.rivanne.matching;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.book.OrderStore;
import java.util.Comparator;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/**
 * The cancel-on-disconnect sessions that have sent an order to the shard and have not expired, with
 * what remains of their grace periods. It is replicated, so any leader knows which sessions to
 * watch. Owned by the shard's event loop.
 */
public final class SessionTable {
  private final Long2LongHashMap gracePeriodsMs = new Long2LongHashMap(0);
  private LongConsumer changeListener = _ -> {};

  SessionTable() {}

  /** Returns the grace period of a session, or 0 if it is not in the table. */
  public long getGracePeriodMs(long sessionId) {
    return gracePeriodsMs.get(sessionId);
  }

  public void visitSessions(LongConsumer visitor) {
    gracePeriodsMs.forEachLong((sessionId, _) -> visitor.accept(sessionId));
  }

  /** Sets the listener for each session that is added or gets another period. */
  public void setChangeListener(LongConsumer listener) {
    changeListener = listener;
  }

  /** Adds the session of {@code record}, and returns its ID or {@link OrderStore#NO_SESSION}. */
  long registerSession(RequestRecord record) {
    if (record.getGracePeriodMs() == 0 || record.getSessionId() == OrderStore.NO_SESSION) {
      return OrderStore.NO_SESSION;
    }
    putGracePeriod(record.getSessionId(), record.getGracePeriodMs());
    return record.getSessionId();
  }

  /** Changes the period of a session, if it is in the table. */
  void updateSession(GracePeriod period) {
    if (period.periodMs() > 0 && gracePeriodsMs.containsKey(period.sessionId())) {
      putGracePeriod(period.sessionId(), period.periodMs());
    }
  }

  private void putGracePeriod(long sessionId, long periodMs) {
    if (gracePeriodsMs.put(sessionId, periodMs) != periodMs) {
      changeListener.accept(sessionId);
    }
  }

  void removeSession(long sessionId) {
    gracePeriodsMs.remove(sessionId);
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
    LongArrayList ids = new LongArrayList();
    LongArrayList periodsMs = new LongArrayList();
    gracePeriodsMs.forEachLong(
        (sessionId, periodMs) -> {
          ids.addLong(sessionId);
          periodsMs.addLong(periodMs);
        });
    return writer -> {
      writer.writeVarInt(ids.size());
      IntStream.range(0, ids.size())
          .boxed()
          .sorted(Comparator.comparingLong(ids::getLong))
          .forEachOrdered(
              index -> {
                writer.writeLong(ids.getLong(index));
                writer.writeVarLong(periodsMs.getLong(index));
              });
    };
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      gracePeriodsMs.put(reader.readLong(), reader.readVarLong());
    }
  }
}
