package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ExtensionField;
import com.rivanne.protocol.OrderRequest;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * For each shard, a range of reports that a session has received without a gap. A shard takes the
 * firm's requests in that range as confirmed if it has no other record of them.
 *
 * @param bounds for each shard, the sequence after which the range starts. If negative, the range
 *     starts with the first report, and a gap follows the complement of the value. Empty for a
 *     session of an earlier release, which counts as having every report.
 */
public record ReportRanges(List<Long> bounds) {
  static final ReportRanges COMPLETE = new ReportRanges(List.of());

  static ReportRanges readFrom(ByteReader reader) {
    int count = reader.readCount();
    return new ReportRanges(Stream.generate(reader::readSignedVarLong).limit(count).toList());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(bounds.size());
    bounds.forEach(writer::writeSignedVarLong);
  }

  /**
   * Returns the ranges of a session whose reports start after {@code startSequences}.
   *
   * @param confirmedSequences its position until now, or empty for a new session
   */
  ReportRanges restartReports(long[] confirmedSequences, long[] startSequences) {
    return new ReportRanges(
        IntStream.range(0, startSequences.length)
            .mapToObj(
                shard ->
                    confirmedSequences.length == 0
                        ? startSequences[shard]
                        : skipReports(
                            getBound(shard), confirmedSequences[shard], startSequences[shard]))
            .toList());
  }

  /** Returns ranges without any report, in as few bytes as possible. */
  static ReportRanges createEmpty(int shardCount) {
    return new ReportRanges(Stream.generate(() -> ~0L).limit(shardCount).toList());
  }

  void stampRequest(OrderRequest request, int shard, long confirmedSequence) {
    long bound = getBound(shard);
    request
        .setExtensionValue(ExtensionField.SKIPPED_SEQUENCE, Math.max(0, bound))
        .setExtensionValue(
            ExtensionField.CONFIRMED_SEQUENCE, bound < 0 ? ~bound : Math.max(0, confirmedSequence));
  }

  /** Only a range from the first report on can hold those from before an upgrade, so it is kept. */
  private static long skipReports(long bound, long confirmedSequence, long startSequence) {
    if (bound < 0 || startSequence <= confirmedSequence) {
      return bound;
    }
    return bound == 0 ? ~Math.max(0, confirmedSequence) : startSequence;
  }

  private long getBound(int shard) {
    return shard < bounds.size() ? bounds.get(shard) : 0;
  }
}
