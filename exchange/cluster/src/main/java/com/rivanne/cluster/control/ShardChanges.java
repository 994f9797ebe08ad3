package com.rivanne.cluster.control;

import com.rivanne.cluster.control.ChangeRecord.State;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A shard's instrument changes, and what decides whether it accepts another. The operator's command
 * and the shard apply the same rules to it.
 *
 * @param records in the order of their submission
 */
public record ShardChanges(
    int openDay,
    int firmCount,
    Map<Integer, Condition> conditionsByInstrument,
    List<ChangeRecord> records)
    implements ControlResponse {
  /** Beyond this, a shard forgets the oldest finished changes of closed days, except delistings. */
  public static final int MAX_RECORD_COUNT = 20_000;

  static final int TYPE = 40;

  /** The ordinal is the code on the wire. */
  public enum Condition {
    UNTRADED_TODAY,
    TRADED_TODAY,
    DELISTED
  }

  /** Returns the changes with {@code changeId}, by instrument ID. */
  public Map<Integer, ChangeRecord> selectRecords(String changeId) {
    return records.stream()
        .filter(record -> record.change().id().equals(changeId))
        .collect(Collectors.toMap(ChangeRecord::instrumentId, record -> record));
  }

  /** Returns whether a retry of {@code record} is refused for its day, should it be forgotten. */
  public boolean isForgettable(ChangeRecord record) {
    return !record.isPending() && !record.isAppliedDelisting() && record.change().day() < openDay;
  }

  /** Returns why the shard refuses {@code command}, or null. A repeat has no problem. */
  public @Nullable String findProblem(
      ChangeCommand.SubmitChange command, IntFunction<String> symbols) {
    InstrumentChange change = command.change();
    Map<Integer, ChangeRecord> earlierRecords = selectRecords(change.id());
    long keptCount = records.stream().filter(record -> !isForgettable(record)).count();
    for (int instrumentId : command.instrumentIds()) {
      ChangeRecord earlier = earlierRecords.get(instrumentId);
      String problem =
          earlier == null ? findProblem(instrumentId, change) : findConflict(earlier, change);
      if (problem == null && earlier == null && ++keptCount > MAX_RECORD_COUNT) {
        problem = "would exceed its shard's limit of " + MAX_RECORD_COUNT + " current changes";
      }
      if (problem != null) {
        return symbols.apply(instrumentId) + " " + problem;
      }
    }
    return null;
  }

  private static @Nullable String findConflict(ChangeRecord earlier, InstrumentChange change) {
    InstrumentChange first = earlier.change();
    if (!first.equals(change)) {
      return "has used the ID '%s' for another change: %s on day %d"
          .formatted(first.id(), first.terms(), first.day());
    }
    return earlier.state() == State.WITHDRAWN
        ? "has had the change '" + first.id() + "' withdrawn, so it needs another ID"
        : null;
  }

  private @Nullable String findProblem(int instrumentId, InstrumentChange change) {
    Condition condition = conditionsByInstrument.get(instrumentId);
    if (condition == null) {
      return "is not open, so its 'instrument add' must be completed first";
    }
    if (condition == Condition.DELISTED) {
      return "is delisted";
    }
    if (change.day() < openDay) {
      return "cannot change on day %d, because the open day is %d".formatted(change.day(), openDay);
    }
    if (change.day() == openDay && condition == Condition.TRADED_TODAY) {
      return "has traded on day %d, so the first day for a change is %d"
          .formatted(openDay, openDay + 1);
    }
    return change.terms() instanceof InstrumentChange.Split split
            && split.venueAccount() > firmCount
        ? "cannot use venue account %d, because the firms are 1 to %d"
            .formatted(split.venueAccount(), firmCount)
        : null;
  }

  static ShardChanges readFrom(ByteReader frame) {
    return new ShardChanges(
        frame.readVarInt(),
        frame.readVarInt(),
        ListCodec.readList(frame, in -> Map.entry(in.readVarInt(), in.readEnum(Condition.values())))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (first, _) -> first)),
        ListCodec.readList(frame, ChangeRecord::readFrom));
  }

  @Override
  public void writeTo(ByteWriter frame) {
    frame.writeByte(TYPE);
    frame.writeVarInt(openDay);
    frame.writeVarInt(firmCount);
    frame.writeVarInt(conditionsByInstrument.size());
    conditionsByInstrument.forEach(
        (instrumentId, condition) -> {
          frame.writeVarInt(instrumentId);
          frame.writeByte(condition.ordinal());
        });
    ListCodec.writeList(frame, records, ChangeRecord::writeTo);
  }
}
