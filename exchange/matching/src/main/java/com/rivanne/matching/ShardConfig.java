package com.rivanne.matching;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;

/**
 * The reference data of one shard. Its first leader puts it in the log, so replicas agree on it
 * even if their configuration files differ.
 *
 * @param firmCount firms are numbered from 1 through this value
 */
public record ShardConfig(int firmCount, List<InstrumentConfig> instruments, ShardLimits limits) {
  /** The state of a shard before its configuration entry. */
  static final ShardConfig EMPTY = new ShardConfig(0, List.of(), new ShardLimits(1, 1, 1));

  public ShardConfig {
    instruments = List.copyOf(instruments);
    for (InstrumentConfig instrument : instruments) {
      if (instrument.tickSize() < 1) {
        throw new IllegalArgumentException("tickSize of " + instrument + " is not positive");
      }
    }
  }

  public static ShardConfig forShard(ClusterConfig cluster, int shard, ShardLimits limits) {
    List<InstrumentConfig> instruments =
        cluster.instruments().stream().filter(instrument -> instrument.shard() == shard).toList();
    return new ShardConfig(cluster.firmCount(), instruments, limits);
  }

  static ShardConfig readFrom(ByteReader reader) {
    return new ShardConfig(
        reader.readVarInt(),
        ListCodec.readList(reader, InstrumentConfig::readFrom),
        ShardLimits.readFrom(reader));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(firmCount);
    ListCodec.writeList(writer, instruments, InstrumentConfig::writeTo);
    limits.writeTo(writer);
  }
}
