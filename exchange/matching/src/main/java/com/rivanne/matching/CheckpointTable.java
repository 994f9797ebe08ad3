package com.rivanne.matching;

import com.rivanne.cluster.shard.CheckpointRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Checkpoint;
import com.rivanne.protocol.wire.SwapCheckpoint;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** The small values that clients store in a shard, by credential and name. Loop-owned. */
public final class CheckpointTable {
  static final int MAX_NAMES_PER_OWNER = 1024;

  private static final int MAX_NAMES = 16_384;

  // The key is the owner, a line feed and the name. Owners have no control characters.
  private final NavigableMap<String, Entry> entries = new TreeMap<>();

  private record Entry(String key, long version, byte[] value) {}

  public Checkpoint getCheckpoint(String owner, String name) {
    Entry entry = entries.get(toKey(owner, name));
    if (entry != null) {
      return new Checkpoint(name, entry.version(), false, entry.value());
    }
    int ownerCount = entries.subMap(toKey(owner, ""), owner + ' ').size();
    return new Checkpoint(
        name, 0, ownerCount >= MAX_NAMES_PER_OWNER || entries.size() >= MAX_NAMES, new byte[0]);
  }

  void applySwap(CheckpointRequest request) {
    SwapCheckpoint swap = request.swap();
    Checkpoint current = getCheckpoint(request.owner(), swap.name());
    if (current.version() == swap.expectedVersion() && !current.limitReached()) {
      String key = toKey(request.owner(), swap.name());
      entries.put(key, new Entry(key, current.version() + 1, swap.value()));
    }
  }

  /** Returns an encoder of the current state that any thread may run. */
  Consumer<ByteWriter> captureState() {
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

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      Entry entry = new Entry(reader.readString(), reader.readVarLong(), reader.readByteArray());
      entries.put(entry.key(), entry);
    }
  }

  private static String toKey(String owner, String name) {
    return owner + '\n' + name;
  }
}
