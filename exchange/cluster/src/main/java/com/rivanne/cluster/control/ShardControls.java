package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.TradingPhase;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the operator's commands have left in force on one shard.
 *
 * @param revision the number of the operator's commands that the shard has applied
 * @param phases by instrument ID, of the halted instruments. {@link InstrumentStatus} has all
 *     phases.
 * @param firmValues indexed by the ordinal of the {@link FirmControl}
 */
public record ShardControls(
    long revision,
    Listing listing,
    SortedMap<Integer, TradingPhase> phases,
    List<FirmValues> firmValues) {
  public static final ShardControls NONE =
      new ShardControls(
          0,
          Listing.EMPTY,
          Collections.emptySortedMap(),
          Collections.nCopies(FirmControl.values().length, FirmValues.EMPTY));

  // An encoded phase holds its code less 1 above the instrument ID, so a halt is the ID alone.
  private static final int PHASE_SHIFT = 16;

  public ShardControls {
    phases = Collections.unmodifiableSortedMap(new TreeMap<>(phases));
    firmValues = List.copyOf(firmValues);
  }

  public static ShardControls readFrom(ByteReader reader) {
    return new ShardControls(
        reader.readVarLong(),
        Listing.readFrom(reader),
        readPhases(reader),
        Arrays.stream(FirmControl.values()).map(_ -> FirmValues.readFrom(reader)).toList());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    listing.writeTo(writer);
    writer.writeVarInt(phases.size());
    phases.forEach((id, phase) -> writer.writeVarInt(((phase.getCode() - 1) << PHASE_SHIFT) | id));
    firmValues.forEach(values -> values.writeTo(writer));
  }

  public FirmValues getValues(FirmControl control) {
    return firmValues.get(control.ordinal());
  }

  public ShardControls withNextRevision() {
    return new ShardControls(revision + 1, listing, phases, firmValues);
  }

  public ShardControls withListing(Listing value) {
    return new ShardControls(revision, value, phases, firmValues);
  }

  public TradingPhase getPhase(int instrumentId) {
    return phases.getOrDefault(instrumentId, TradingPhase.TRADING);
  }

  public ShardControls withPhase(List<Integer> instrumentIds, TradingPhase phase) {
    SortedMap<Integer, TradingPhase> changed = new TreeMap<>(phases);
    instrumentIds.forEach(id -> changed.put(id, phase));
    changed.values().removeIf(TradingPhase.TRADING::equals);
    return new ShardControls(revision, listing, changed, firmValues);
  }

  public ShardControls withFirmControl(ShardCommand.SetFirmControl command) {
    List<FirmValues> values = new ArrayList<>(firmValues);
    values.set(
        command.control().ordinal(),
        getValues(command.control()).withValue(command.firms(), command.value()));
    return new ShardControls(revision, listing, phases, values);
  }

  private static SortedMap<Integer, TradingPhase> readPhases(ByteReader reader) {
    SortedMap<Integer, TradingPhase> phases = new TreeMap<>();
    for (int encoded : ListCodec.readList(reader, ByteReader::readVarInt)) {
      phases.put(
          encoded & ((1 << PHASE_SHIFT) - 1), TradingPhase.fromCode((encoded >> PHASE_SHIFT) + 1));
    }
    return phases;
  }
}
