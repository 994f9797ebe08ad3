package com.rivanne.matching;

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
 * their grace periods. It is replicated, so any leader knows which sessions to watch. Owned by the
 * shard's event loop.
 */
public final class SessionTable {
  private final Long2LongHashMap gracePeriodsMs = new Long2LongHashMap(0);
  private LongConsumer additionListener = _ -> {};

  SessionTable() {}

  /** Returns the grace period of a session, or 0 if it is not in the table. */
  public long getGracePeriodMs(long sessionId) {
    return gracePeriodsMs.get(sessionId);
  }

  public void visitSessions(LongConsumer visitor) {
    gracePeriodsMs.forEachLong((sessionId, _) -> visitor.accept(sessionId));
  }

  public void setAdditionListener(LongConsumer listener) {
    additionListener = listener;
  }

  /** Adds the session of {@code record}, and returns its ID or {@link OrderStore#NO_SESSION}. */
  long registerSession(RequestRecord record) {
    if (record.getGracePeriodMs() == 0 || record.getSessionId() == OrderStore.NO_SESSION) {
      return OrderStore.NO_SESSION;
    }
    if (gracePeriodsMs.put(record.getSessionId(), record.getGracePeriodMs()) == 0) {
      additionListener.accept(record.getSessionId());
    }
    return record.getSessionId();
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
