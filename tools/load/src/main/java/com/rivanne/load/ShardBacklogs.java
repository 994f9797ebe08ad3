package com.rivanne.load;

import com.rivanne.client.ClientSession;
import java.util.BitSet;
import java.util.function.LongConsumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;

/**
 * The keys of one connection's due requests whose shard is not writable, oldest first. In the
 * client library they would be objects, which a garbage collection must copy. Owned by the event
 * loop.
 */
final class ShardBacklogs {
  private final Int2ObjectHashMap<LongArrayQueue> keysByShard = new Int2ObjectHashMap<>();
  private final BitSet waitingShards = new BitSet();

  boolean isEmpty() {
    return waitingShards.isEmpty();
  }

  void addKey(int shard, long key) {
    getKeys(shard).addLong(key);
    waitingShards.set(shard);
  }

  /** Passes each shard's keys to {@code submitter} for as long as that shard is writable. */
  void drainWritableShards(ClientSession session, LongConsumer submitter) {
    for (int shard = waitingShards.nextSetBit(0);
        shard >= 0;
        shard = waitingShards.nextSetBit(shard + 1)) {
      LongArrayQueue keys = getKeys(shard);
      while (!keys.isEmpty() && session.isWritable(shard)) {
        submitter.accept(keys.pollLong());
      }
      waitingShards.set(shard, !keys.isEmpty());
    }
  }

  private LongArrayQueue getKeys(int shard) {
    return keysByShard.computeIfAbsent(shard, (int _) -> new LongArrayQueue());
  }
}
