package com.rivanne.protocol;

import com.rivanne.codec.ByteWriter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The venue's instruments and their shards. Immutable, so many sessions can share one copy. */
public final class ReferenceData {
  /** The most elements that a repeating group of the wire schema holds. */
  public static final int MAX_INSTRUMENT_COUNT = 65_534;

  private static final int FIRST_WILDCARD_ID = 1 << 16;

  private final int shardCount;
  private final List<Instrument> instruments;
  private final Map<String, Instrument> instrumentsBySymbol = new HashMap<>();
  private final short[] shardsByInstrumentId;
  private final long digest;

  /** Creates reference data from {@code instruments}, listed in order of their IDs. */
  public ReferenceData(int shardCount, List<Instrument> instruments) {
    if (shardCount < 1 || shardCount > OrderIds.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException("shardCount " + shardCount + " is out of range");
    }
    this.shardCount = shardCount;
    this.instruments = List.copyOf(instruments);
    shardsByInstrumentId = new short[instruments.size()];
    ByteWriter content = new ByteWriter();
    content.writeVarInt(shardCount);
    for (int id = 0; id < instruments.size(); id++) {
      Instrument instrument = instruments.get(id);
      if (instrument.id() != id || instrument.shard() < 0 || instrument.shard() >= shardCount) {
        throw new IllegalArgumentException("invalid " + instrument + " at index " + id);
      }
      instrumentsBySymbol.put(instrument.symbol(), instrument);
      shardsByInstrumentId[id] = (short) instrument.shard();
      content.writeString(instrument.symbol());
      content.writeVarLong(instrument.tickSize());
      content.writeVarInt(instrument.shard());
    }
    // The variant bits of a UUID make its low half non-zero.
    digest = UUID.nameUUIDFromBytes(content.toByteArray()).getLeastSignificantBits();
  }

  /** Returns whether an instrument can have {@code instrumentId}, now or after an addition. */
  public static boolean isValidInstrumentId(int instrumentId) {
    return instrumentId >= 0 && instrumentId < MAX_INSTRUMENT_COUNT;
  }

  /** Returns the instrument ID by which a mass cancel names every instrument of {@code shard}. */
  public static int getWildcardId(int shard) {
    return FIRST_WILDCARD_ID + shard;
  }

  /** Returns the shard of a mass cancel with a {@link #getWildcardId}, or -1 for other requests. */
  public static int getWildcardShard(OrderRequest request) {
    return request.getInstrumentId() >= FIRST_WILDCARD_ID
            && request.getAction() == Action.MASS_CANCEL
        ? request.getInstrumentId() - FIRST_WILDCARD_ID
        : -1;
  }

  /** Returns the shard that decides {@code request}, or -1 if its instrument does not exist. */
  public int findShard(OrderRequest request) {
    if (hasInstrument(request.getInstrumentId())) {
      return getShard(request.getInstrumentId());
    }
    int shard = getWildcardShard(request);
    return shard < shardCount ? shard : -1;
  }

  public int getShardCount() {
    return shardCount;
  }

  /** Returns the instruments, indexed by ID. */
  public List<Instrument> getInstruments() {
    return instruments;
  }

  public @Nullable Instrument findInstrument(String symbol) {
    return instrumentsBySymbol.get(symbol);
  }

  public boolean hasInstrument(int instrumentId) {
    return instrumentId >= 0 && instrumentId < shardsByInstrumentId.length;
  }

  public int getShard(int instrumentId) {
    return shardsByInstrumentId[instrumentId];
  }

  public String getSymbol(int instrumentId) {
    return instruments.get(instrumentId).symbol();
  }

  /** Returns whether every instrument of {@code earlier} keeps its ID and its shard here. */
  public boolean isExtensionOf(ReferenceData earlier) {
    return digest == earlier.digest
        || (shardCount == earlier.shardCount && findChangedIds(earlier).isEmpty());
  }

  /** Returns the IDs of the instruments of {@code earlier} that lack their ID or shard here. */
  public BitSet findChangedIds(ReferenceData earlier) {
    BitSet ids = new BitSet();
    earlier.instruments.forEach(
        instrument -> ids.set(instrument.id(), !hasSameIdAndShard(instrument)));
    return ids;
  }

  /** Returns a non-zero hash of the content. */
  public long getDigest() {
    return digest;
  }

  private boolean hasSameIdAndShard(Instrument other) {
    Instrument own = findInstrument(other.symbol());
    return own != null && own.id() == other.id() && own.shard() == other.shard();
  }
}
