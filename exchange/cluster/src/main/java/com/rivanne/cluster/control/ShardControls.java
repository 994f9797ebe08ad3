package com.rivanne.cluster.control;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * What the operator's commands have left in force on one shard.
 *
 * @param revision the number of the operator's commands that the shard has applied
 * @param haltedInstrumentIds in ascending order
 * @param firmValues indexed by the ordinal of the {@link FirmControl}
 */
public record ShardControls(
    long revision,
    Listing listing,
    List<Integer> haltedInstrumentIds,
    List<FirmValues> firmValues) {
  public static final ShardControls NONE =
      new ShardControls(
          0,
          Listing.EMPTY,
          List.of(),
          Collections.nCopies(FirmControl.values().length, FirmValues.EMPTY));

  public ShardControls {
    haltedInstrumentIds = List.copyOf(haltedInstrumentIds);
    firmValues = List.copyOf(firmValues);
  }

  public static ShardControls readFrom(ByteReader reader) {
    return new ShardControls(
        reader.readVarLong(),
        Listing.readFrom(reader),
        ListCodec.readList(reader, ByteReader::readVarInt),
        Arrays.stream(FirmControl.values()).map(_ -> FirmValues.readFrom(reader)).toList());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(revision);
    listing.writeTo(writer);
    ListCodec.writeList(writer, haltedInstrumentIds, (id, target) -> target.writeVarInt(id));
    firmValues.forEach(values -> values.writeTo(writer));
  }

  public FirmValues getValues(FirmControl control) {
    return firmValues.get(control.ordinal());
  }

  public ShardControls withNextRevision() {
    return new ShardControls(revision + 1, listing, haltedInstrumentIds, firmValues);
  }

  public ShardControls withListing(Listing value) {
    return new ShardControls(revision, value, haltedInstrumentIds, firmValues);
  }

  public ShardControls withHalts(ShardCommand.SetHalted command) {
    Set<Integer> ids = new TreeSet<>(haltedInstrumentIds);
    command.instrumentIds().forEach(command.halted() ? ids::add : ids::remove);
    return new ShardControls(revision, listing, List.copyOf(ids), firmValues);
  }

  public ShardControls withFirmControl(ShardCommand.SetFirmControl command) {
    List<FirmValues> values = new ArrayList<>(firmValues);
    values.set(
        command.control().ordinal(),
        getValues(command.control()).withValue(command.firms(), command.value()));
    return new ShardControls(revision, listing, haltedInstrumentIds, values);
  }
}
