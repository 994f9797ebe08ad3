package com.rivanne.cluster.credit;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The count that each shard is to answer. The counts go on without a shard that is overdue, which
 * keeps getting the one that it has not answered.
 */
public record OpenCounts(List<CreditCount> countsByShard) {
  public static @Nullable OpenCounts readNullable(ByteReader reader) {
    if (!reader.readBoolean()) {
      return null;
    }
    List<CreditCount> counts = ListCodec.readList(reader, CreditCount::readFrom);
    return new OpenCounts(
        ListCodec.readList(
            reader,
            input -> {
              int index = input.readVarInt();
              if (index < 0 || index >= counts.size()) {
                throw new MalformedDataException("count " + index + " of " + counts.size());
              }
              return counts.get(index);
            }));
  }

  /** Writes each distinct count once. */
  public static void writeNullable(ByteWriter writer, @Nullable OpenCounts open) {
    writer.writeBoolean(open != null);
    if (open != null) {
      Map<Long, CreditCount> countsById = new LinkedHashMap<>();
      open.countsByShard.forEach(count -> countsById.putIfAbsent(count.id(), count));
      List<Long> ids = List.copyOf(countsById.keySet());
      ListCodec.writeList(writer, List.copyOf(countsById.values()), CreditCount::writeTo);
      ListCodec.writeList(
          writer,
          open.countsByShard,
          (count, output) -> output.writeVarInt(ids.indexOf(count.id())));
    }
  }
}
