package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The small values that clients store in a group, by credential and name. Loop-owned. */
public final class CheckpointTable {
  public static final int MAX_NAMES_PER_OWNER = 1024;

  private static final int MAX_NAMES = 16_384;
  public static final int MAX_BYTES = 64 << 20;
  // An owner may store this much whatever the others hold.
  public static final int RESERVED_NAMES = 16;
  private static final int RESERVED_BYTES = 64 << 10;

  // An entry's key, record and tree node.
  private static final int OVERHEAD_BYTES_PER_NAME = 256;

  // The key is the owner, a line feed and the name. Owners have no control characters.
  private final NavigableMap<String, Entry> entries = new TreeMap<>();

  private final Map<String, Usage> usageByOwner = new HashMap<>();
  private final SequencedSet<String> revokedOwners;
  private final BooleanSupplier hasVersion4Rules;
  private final LongSupplier initialVersion;
  private long byteCount;

  private record Entry(String key, long version, byte[] value) {}

  private record Usage(int nameCount, int byteCount) {
    static final Usage NONE = new Usage(0, 0);
  }

  /**
   * Creates an empty table.
   *
   * @param revokedOwners those whose entries a full table deletes, in this order. The caller adds
   *     and stores them. The table removes an owner that swaps again, or whose entries it deletes.
   */
  public CheckpointTable(SequencedSet<String> revokedOwners, BooleanSupplier hasVersion4Rules) {
    this(revokedOwners, hasVersion4Rules, () -> 0);
  }

  /** {@code initialVersion} supplies the version of a name that has no entry. */
  public CheckpointTable(
      SequencedSet<String> revokedOwners,
      BooleanSupplier hasVersion4Rules,
      LongSupplier initialVersion) {
    this.revokedOwners = revokedOwners;
    this.initialVersion = initialVersion;
    this.hasVersion4Rules = hasVersion4Rules;
  }

  /** Returns the answer to {@code request}, which has just been applied. */
  public Checkpoint getCheckpoint(CheckpointRequest request) {
    String name = request.swap().name();
    Entry entry = entries.get(toKey(request.owner(), name));
    boolean limitReached = exceedsOwnerLimit(request) || exceedsSharedLimit(request);
    return entry == null
        ? new Checkpoint(name, initialVersion.getAsLong(), limitReached, new byte[0])
        : new Checkpoint(name, entry.version(), limitReached, entry.value());
  }

  public long estimateHeapBytes() {
    return byteCount + (long) entries.size() * OVERHEAD_BYTES_PER_NAME;
  }

  public boolean hasEntries(String owner) {
    return usageByOwner.containsKey(owner);
  }

  /** Returns the total length of the values of {@code owner}. */
  public int getStoredBytes(String owner) {
    return getUsage(owner).byteCount();
  }

  /** Returns by how much {@code request} may lengthen its value, also after pending swaps. */
  public int getAddedBytes(CheckpointRequest request) {
    SwapCheckpoint swap = request.swap();
    Entry entry = entries.get(toKey(request.owner(), swap.name()));
    if (entry == null) {
      return swap.value().length;
    }
    return swap.expectedVersion() < entry.version()
        ? 0
        : Math.max(0, swap.value().length - entry.value().length);
  }

  public void applySwap(CheckpointRequest request) {
    revokedOwners.remove(request.owner());
    while (!revokedOwners.isEmpty() && !exceedsOwnerLimit(request) && exceedsSharedLimit(request)) {
      deleteEntries(revokedOwners.removeFirst());
    }
    SwapCheckpoint swap = request.swap();
    Checkpoint current = getCheckpoint(request);
    if (current.version() == swap.expectedVersion() && !current.limitReached()) {
      putEntry(new Entry(toKey(request.owner(), swap.name()), current.version() + 1, swap.value()));
    }
  }

  public void clearEntries() {
    entries.clear();
    usageByOwner.clear();
    byteCount = 0;
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    List<Entry> captured = List.copyOf(entries.values());
    return writer -> {
      writer.writeVarInt(captured.size());
      for (Entry entry : captured) {
        writer.writeString(entry.key());
        writer.writeVarLong(entry.version());
        writer.writeByteArray(entry.value());
      }
    };
  }

  public void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      putEntry(new Entry(reader.readString(), reader.readVarLong(), reader.readByteArray()));
    }
  }

  private boolean exceedsOwnerLimit(CheckpointRequest request) {
    return getUsage(request.owner()).nameCount() >= MAX_NAMES_PER_OWNER
        && !entries.containsKey(toKey(request.owner(), request.swap().name()));
  }

  private boolean exceedsSharedLimit(CheckpointRequest request) {
    SwapCheckpoint swap = request.swap();
    Entry entry = entries.get(toKey(request.owner(), swap.name()));
    boolean lacksName = entry == null && entries.size() >= MAX_NAMES;
    if (!hasVersion4Rules.getAsBoolean()) {
      return lacksName;
    }
    if (entry != null && entry.version() != swap.expectedVersion()) {
      return false;
    }
    Usage usage = getUsage(request.owner());
    int addedBytes = swap.value().length - (entry == null ? 0 : entry.value().length);
    return (lacksName && usage.nameCount() >= RESERVED_NAMES)
        || (addedBytes > 0
            && byteCount + addedBytes > MAX_BYTES
            && usage.byteCount() + addedBytes > RESERVED_BYTES);
  }

  private Usage getUsage(String owner) {
    return usageByOwner.getOrDefault(owner, Usage.NONE);
  }

  private void putEntry(Entry entry) {
    Entry previous = entries.put(entry.key(), entry);
    int addedBytes = entry.value().length - (previous == null ? 0 : previous.value().length);
    String owner = entry.key().substring(0, entry.key().indexOf('\n'));
    Usage usage = getUsage(owner);
    usageByOwner.put(
        owner,
        new Usage(usage.nameCount() + (previous == null ? 1 : 0), usage.byteCount() + addedBytes));
    byteCount += addedBytes;
  }

  private void deleteEntries(String owner) {
    entries.subMap(toKey(owner, ""), owner + ' ').clear();
    byteCount -= getUsage(owner).byteCount();
    usageByOwner.remove(owner);
  }

  private static String toKey(String owner, String name) {
    return owner + '\n' + name;
  }
}
