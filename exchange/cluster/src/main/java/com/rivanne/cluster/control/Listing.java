package com.rivanne.cluster.control;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.ReferenceData;
import java.util.ArrayList;
import java.util.List;

/**
 * The firms and instruments that were added to the whole venue after its creation. A listing only
 * grows, so of two copies the larger is the later.
 *
 * @param firmCount the venue's firm count, or 0 if it was never raised
 * @param instruments the added instruments of all shards, with consecutive IDs
 */
public record Listing(int firmCount, List<InstrumentConfig> instruments) {
  public static final Listing EMPTY = new Listing(0, List.of());

  /** Keeps a listing with the longest symbols within one log entry. */
  public static final int MAX_INSTRUMENT_COUNT = 12_000;

  public Listing {
    instruments = List.copyOf(instruments);
    if (firmCount > ClusterConfig.MAX_FIRM_COUNT) {
      throw new IllegalArgumentException(
          "firmCount " + firmCount + " exceeds " + ClusterConfig.MAX_FIRM_COUNT);
    }
    for (int index = 0; index < instruments.size(); index++) {
      InstrumentConfig instrument = instruments.get(index);
      if (instrument.id() != instruments.getFirst().id() + index
          || instrument.id() >= ReferenceData.MAX_INSTRUMENT_COUNT
          || !Limits.isValidPrice(instrument.tickSize())) {
        throw new IllegalArgumentException("invalid " + instrument + " at index " + index);
      }
    }
  }

  public static Listing readFrom(ByteReader reader) {
    try {
      return new Listing(
          reader.readVarInt(), ListCodec.readList(reader, InstrumentConfig::readFrom));
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid listing: " + e.getMessage());
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarInt(firmCount);
    ListCodec.writeList(writer, instruments, InstrumentConfig::writeTo);
  }

  /** Returns whether this listing has everything that {@code earlier} has. */
  public boolean isExtensionOf(Listing earlier) {
    int sharedCount = Math.min(instruments.size(), earlier.instruments.size());
    return firmCount >= earlier.firmCount
        && instruments.subList(0, sharedCount).equals(earlier.instruments);
  }

  /** Returns the venue's instrument count, or 0 if none was added. */
  public int getInstrumentIdLimit() {
    return instruments.isEmpty() ? 0 : instruments.getLast().id() + 1;
  }

  public ClusterConfig extendConfig(ClusterConfig config) {
    return config.withReferenceData(
        extendInstruments(config.instruments()), Math.max(firmCount, config.firmCount()));
  }

  /** Returns {@code known}, a list indexed by ID, followed by the instruments that it lacks. */
  public List<InstrumentConfig> extendInstruments(List<InstrumentConfig> known) {
    List<InstrumentConfig> extended = new ArrayList<>(known);
    for (InstrumentConfig instrument : instruments) {
      if (instrument.id() == extended.size()) {
        extended.add(instrument);
      }
    }
    return extended;
  }
}
