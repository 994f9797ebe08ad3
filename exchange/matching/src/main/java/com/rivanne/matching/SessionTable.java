package com.rivanne.matching;

import com.rivanne.cluster.shard.GracePeriod;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.matching.book.OrderStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Owner}s that have sent a cancel-on-disconnect order to the shard and have not expired.
 * It is replicated, so any leader knows which sessions to watch. Owned by the shard's event loop.
 */
public final class SessionTable {
  // With its entries in both maps.
  private static final int BYTES_PER_OWNER = 160;

  private final Long2ObjectHashMap<Owner> ownersById = new Long2ObjectHashMap<>();
  private final Long2ObjectHashMap<List<Owner>> ownersBySession = new Long2ObjectHashMap<>();
  private Consumer<Owner> changeListener = _ -> {};
  private boolean periodPerOrder;

  /**
   * A session together with one grace period. Each order stores the ID of its owner. Before cluster
   * version 5, a session has one owner, with the session's ID and the last logged period.
   */
  public static final class Owner {
    private final long id;
    private final long sessionId;
    private long periodMs;
    private long remainingMs;

    private Owner(long id, long sessionId, long periodMs, long remainingMs) {
      this.id = id;
      this.sessionId = sessionId;
      this.periodMs = periodMs;
      this.remainingMs = remainingMs;
    }

    public long getId() {
      return id;
    }

    public long getSessionId() {
      return sessionId;
    }

    public long getPeriodMs() {
      return periodMs;
    }

    /** Returns what remained of the period when a leader last logged it. */
    public long getRemainingMs() {
      return remainingMs;
    }
  }

  SessionTable() {}

  public @Nullable Owner findOwner(long ownerId) {
    return ownersById.get(ownerId);
  }

  public List<Owner> getOwners(long sessionId) {
    return ownersBySession.getOrDefault(sessionId, List.of());
  }

  public void visitOwners(Consumer<Owner> visitor) {
    ownersById.forEachLong((_, owner) -> visitor.accept(owner));
  }

  /** Sets the listener for each owner that is added, or whose remaining period changes. */
  public void setChangeListener(Consumer<Owner> listener) {
    changeListener = listener;
  }

  /** Starts to give each order the period of its own record. Cluster version 5. */
  void enablePeriodPerOrder() {
    periodPerOrder = true;
  }

  /** A session ID is a hash already, so owner IDs collide as rarely as those do. */
  static long computeOwnerId(long sessionId, long periodMs) {
    return sessionId + BitMixer.mixBits(periodMs);
  }

  /** Adds the owner of {@code record}, and returns its ID or {@link OrderStore#NO_SESSION}. */
  long registerSession(RequestRecord record) {
    long periodMs = record.getGracePeriodMs();
    long sessionId = record.getSessionId();
    if (periodMs == 0 || sessionId == OrderStore.NO_SESSION) {
      return OrderStore.NO_SESSION;
    }
    long ownerId = periodPerOrder ? computeOwnerId(sessionId, periodMs) : sessionId;
    Owner owner = ownersById.get(ownerId);
    setRemainingPeriod(
        owner != null ? owner : addOwner(new Owner(ownerId, sessionId, periodMs, 0)), periodMs);
    return ownerId;
  }

  /** Changes the remaining period of an owner, if it is in the table. */
  void updateSession(GracePeriod period) {
    Owner owner = ownersById.get(period.ownerId());
    if (owner != null && period.remainingMs() > 0) {
      setRemainingPeriod(owner, period.remainingMs());
    }
  }

  void removeOwner(long ownerId) {
    Owner owner = ownersById.remove(ownerId);
    if (owner != null) {
      List<Owner> owners = getOwners(owner.sessionId);
      owners.remove(owner);
      if (owners.isEmpty()) {
        ownersBySession.remove(owner.sessionId);
      }
    }
  }

  /** Returns an encoder, which any thread may run, of each owner's remaining period. */
  Consumer<ByteWriter> captureState() {
    return captureOwners((owner, writer) -> writer.writeVarLong(owner.remainingMs));
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      long ownerId = reader.readLong();
      long remainingMs = reader.readVarLong();
      addOwner(new Owner(ownerId, ownerId, remainingMs, remainingMs));
    }
  }

  /** As {@link #captureState}, for each owner's session and whole period. Cluster version 5. */
  Consumer<ByteWriter> capturePeriods() {
    return captureOwners(
        (owner, writer) -> {
          writer.writeLong(owner.sessionId);
          writer.writeVarLong(owner.periodMs);
        });
  }

  /** Call after {@link #restoreState}. */
  void restorePeriods(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      long ownerId = reader.readLong();
      Owner owner = ownersById.get(ownerId);
      if (owner == null) {
        throw new MalformedDataException("ownerId " + ownerId + " has no remaining period");
      }
      removeOwner(ownerId);
      addOwner(new Owner(ownerId, reader.readLong(), reader.readVarLong(), owner.remainingMs));
    }
  }

  long estimateHeapBytes() {
    return (long) ownersById.size() * BYTES_PER_OWNER;
  }

  private Consumer<ByteWriter> captureOwners(BiConsumer<Owner, ByteWriter> fieldEncoder) {
    List<Owner> copies = new ArrayList<>();
    visitOwners(
        owner ->
            copies.add(new Owner(owner.id, owner.sessionId, owner.periodMs, owner.remainingMs)));
    return writer -> {
      writer.writeVarInt(copies.size());
      for (Owner owner : copies.stream().sorted(Comparator.comparingLong(Owner::getId)).toList()) {
        writer.writeLong(owner.id);
        fieldEncoder.accept(owner, writer);
      }
    };
  }

  private Owner addOwner(Owner owner) {
    ownersById.put(owner.id, owner);
    ownersBySession.computeIfAbsent(owner.sessionId, _ -> new ArrayList<>(1)).add(owner);
    return owner;
  }

  private void setRemainingPeriod(Owner owner, long remainingMs) {
    if (owner.remainingMs != remainingMs) {
      owner.remainingMs = remainingMs;
      if (!periodPerOrder) {
        owner.periodMs = remainingMs;
      }
      changeListener.accept(owner);
    }
  }
}
