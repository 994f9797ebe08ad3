package com.rivanne.fix.session;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.wire.Subscribe;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps outbound MsgSeqNums to positions in the report stream, so that a ResendRequest can be served
 * from the shards' history. The latest point is the confirmed position, and the oldest has
 * MsgSeqNum 0. Immutable.
 */
public final class ResumePoints {
  static final int MAX_POINT_COUNT = 8;

  /** Every report through {@code reportSequences} was sent before {@code messageSequence}. */
  private record Point(int messageSequence, long[] reportSequences) {}

  private final List<Point> points;

  private ResumePoints(List<Point> points) {
    this.points = points;
  }

  /** Returns one point, at which every MsgSeqNum resumes. */
  public static ResumePoints of(long[] reportSequences) {
    return new ResumePoints(List.of(new Point(0, reportSequences)));
  }

  /** Reads the output of {@link #writeIncrements}, which continues {@code oldestSequences}. */
  static ResumePoints readIncrements(long[] oldestSequences, ByteReader reader) {
    ResumePoints result = of(oldestSequences);
    for (int count = reader.readCount(); count > 0; count--) {
      int messageSequence = reader.readVarInt();
      long[] sequences = result.getReportSequences().clone();
      Arrays.setAll(sequences, shard -> sequences[shard] + reader.readSignedVarLong());
      result = result.withPoint(messageSequence, sequences);
    }
    return result;
  }

  /** Writes each point after the oldest as the difference from its predecessor. */
  void writeIncrements(ByteWriter writer) {
    writer.writeVarInt(points.size() - 1);
    for (int index = 1; index < points.size(); index++) {
      writer.writeVarInt(points.get(index).messageSequence());
      long[] previous = points.get(index - 1).reportSequences();
      long[] sequences = points.get(index).reportSequences();
      for (int shard = 0; shard < sequences.length; shard++) {
        writer.writeSignedVarLong(sequences[shard] - previous[shard]);
      }
    }
  }

  /** Returns whether the points start at MsgSeqNum 0, and each has a position for every shard. */
  public boolean isValid(int shardCount) {
    return points.getFirst().messageSequence() == 0
        && getReportSequences().length == shardCount
        && points.stream()
            .flatMapToLong(point -> Arrays.stream(point.reportSequences()))
            .allMatch(sequence -> sequence >= Subscribe.FROM_OLDEST);
  }

  long[] getOldestReportSequences() {
    return points.getFirst().reportSequences();
  }

  /** Returns each shard's position at the latest point. */
  public long[] getReportSequences() {
    return points.getLast().reportSequences();
  }

  /** Returns the MsgSeqNum of the latest point. */
  int getMessageSequence() {
    return points.getLast().messageSequence();
  }

  /** Returns these points with a new latest one, which replaces any that is not before it. */
  ResumePoints withPoint(int messageSequence, long[] reportSequences) {
    List<Point> copy = new ArrayList<>(points);
    copy.removeIf(point -> point.messageSequence() >= messageSequence);
    copy.add(new Point(messageSequence, reportSequences));
    ResumePoints result = new ResumePoints(copy);
    return copy.size() > MAX_POINT_COUNT ? result.withoutInteriorPoint() : result;
  }

  /** Returns the points that hold for an initiator that lacks {@code messageSequence}. */
  public ResumePoints rewindTo(int messageSequence) {
    return new ResumePoints(
        points.stream().filter(point -> point.messageSequence() <= messageSequence).toList());
  }

  boolean hasInteriorPoint() {
    return points.size() > 2;
  }

  /** Removes the point whose neighbors are closest for their age, so spacing grows with age. */
  ResumePoints withoutInteriorPoint() {
    int index =
        IntStream.range(1, points.size() - 1)
            .boxed()
            .min(Comparator.comparingDouble(this::computeRelativeSpacing))
            .orElseThrow();
    List<Point> copy = new ArrayList<>(points);
    copy.remove(index);
    return new ResumePoints(copy);
  }

  private double computeRelativeSpacing(int index) {
    double previous = points.get(index - 1).messageSequence();
    return (points.get(index + 1).messageSequence() - previous) / (getMessageSequence() - previous);
  }
}
