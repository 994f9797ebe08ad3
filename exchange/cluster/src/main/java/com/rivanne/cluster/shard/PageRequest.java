package com.rivanne.cluster.shard;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks a leader for the reports that {@code parts} select, up to about {@code maxBytes}. The answer
 * has one or more frames. A request replaces the link's earlier one for the shard. A replica that
 * does not lead may ignore it.
 *
 * @param parts at least one, and no two of them may select the same report
 */
public record PageRequest(int shard, long pageId, int maxBytes, List<Part> parts) {
  private static final int MAX_LAG_RATIO = 8;

  /** Selects reports after {@code afterSequence}. */
  public record Part(long afterSequence, ReportSelection selection) {}

  public PageRequest(
      int shard, long pageId, long afterSequence, int maxBytes, ReportSelection selection) {
    this(shard, pageId, maxBytes, List.of(new Part(afterSequence, selection)));
  }

  public static PageRequest readFrom(ByteReader frame) {
    int shard = frame.readVarInt();
    long pageId = frame.readVarLong();
    int maxBytes = frame.readVarInt();
    List<Part> parts = new ArrayList<>();
    for (int remainingCount = frame.readCount(); remainingCount > 0; remainingCount--) {
      parts.add(new Part(frame.readVarLong(), ReportSelection.readFrom(frame)));
    }
    if (parts.isEmpty()) {
      throw new MalformedDataException("page request " + pageId + " has no part");
    }
    return new PageRequest(shard, pageId, maxBytes, parts);
  }

  /**
   * Returns whether a cursor that trails the head by {@code lag} sequences would wait too long in a
   * pass that starts {@code passLag} behind it. A difference of {@code scanSequences} never counts.
   */
  public static boolean isMuchNearer(long lag, long passLag, long scanSequences) {
    return MAX_LAG_RATIO * Math.max(0, lag) + scanSequences < passLag;
  }

  /** Returns the sequence after which the page starts. */
  public long getAfterSequence() {
    return parts.stream().mapToLong(Part::afterSequence).min().orElseThrow();
  }

  public void send(Connection connection) {
    ByteWriter frame = ShardMessageType.PAGE_REQUEST.beginFrame(connection);
    frame.writeVarInt(shard);
    frame.writeVarLong(pageId);
    frame.writeVarInt(maxBytes);
    frame.writeVarInt(parts.size());
    for (Part part : parts) {
      frame.writeVarLong(part.afterSequence());
      part.selection().writeTo(frame);
    }
    connection.endFrame();
  }
}
