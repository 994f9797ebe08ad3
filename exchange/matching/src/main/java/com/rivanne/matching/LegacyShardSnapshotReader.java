package com.rivanne.matching;

import com.rivanne.codec.ByteReader;
import com.rivanne.history.ShardHistory;
import com.rivanne.settlement.ShardEpochs;

/** Reads the positional shard snapshots that releases up to 0.3.0 wrote. */
final class LegacyShardSnapshotReader {
  static final int LAST_VERSION = 7;

  private LegacyShardSnapshotReader() {}

  /** Reads what follows the version byte. */
  static ShardComponents restoreSnapshot(
      ShardHistory history, ByteReader snapshot, int version, long hashSeed) {
    ShardRules rules =
        version >= 2 ? ShardRules.forVersion(snapshot.readVarInt()) : ShardRules.INITIAL;
    long digest = version >= 2 ? snapshot.readLong() : 0;
    ShardComponents shard = new ShardComponents(history, ShardEpochs.readFrom(snapshot), hashSeed);
    shard.setClusterVersion(rules.clusterVersion());
    shard.digest.setValue(digest);
    shard.markets.restoreLegacyState(snapshot);
    shard.streams.restoreState(snapshot);
    shard.checkpoints.restoreState(snapshot);
    shard.commands.restoreState(snapshot);
    TradingDays days = shard.days;
    days.restoreLegacyState(snapshot);
    if (rules.hasVersion2State()) {
      shard.commands.getBands().restoreState(snapshot);
    }
    if (rules.hasVersion4Rules()) {
      shard.revocations.restoreState(snapshot);
      days.getPrematureRequests().restoreState(snapshot);
      shard.engine.getScanLimiter().restoreState(snapshot);
      history.restoreHashKey(snapshot);
      days.setRequiredSealEpoch(snapshot.readVarLong());
    }
    if (version >= 3) {
      history.getDays().getInstrumentIdBounds().restoreState(snapshot);
    }
    // Versions 4 to 6 have another time in this field.
    long storedTimeUs = version >= 4 ? snapshot.readVarLong() : 0;
    shard.clock.setLastEventTimeUs(version >= 7 ? storedTimeUs : history.getTimeUs());
    if (version >= 5) {
      days.getIdReuseDays().restoreState(snapshot);
    }
    if (version >= 6) {
      // The shift of the open's time, which no rule reads.
      snapshot.skipBytes(Long.BYTES);
    }
    if (version >= 7) {
      days.getUsedIdRejections().restoreState(snapshot);
      // The time at the start of cluster version 4, on which no entry depends.
      snapshot.readVarLong();
    }
    return shard;
  }
}
