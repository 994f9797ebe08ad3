package com.rivanne.cluster.status;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.protocol.Reason;
import com.rivanne.replicationapi.DurationHistogram;
import com.rivanne.transport.LoopStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Counters for monitoring. Each event loop writes its own instance with plain stores, and a status
 * request adds them up as it visits the loops. Not thread-safe.
 */
public final class Activity {
  private static final int REASON_CODE_COUNT = 128;

  private final long[] answerCountsByShard;
  private final long[] fillCountsByShard;
  private final long[] lagEpochsByShard;
  private final long[] refusalCountsByCode = new long[REASON_CODE_COUNT];
  private final DurationHistogram latency = new DurationHistogram();
  private final DurationHistogram[] hops = new DurationHistogram[Hop.values().length];
  private final List<LoopStatistics> loops = new ArrayList<>();
  private long sessionCount;

  public Activity(int shardCount) {
    answerCountsByShard = new long[shardCount];
    fillCountsByShard = new long[shardCount];
    lagEpochsByShard = new long[shardCount];
    Arrays.setAll(hops, _ -> new DurationHistogram());
  }

  static Activity readFrom(ByteReader reader) {
    Activity activity = new Activity(reader.readCount());
    activity.listArrays().forEach(counts -> Arrays.setAll(counts, _ -> reader.readVarLong()));
    activity.latency.readFrom(reader);
    Arrays.stream(activity.hops).forEach(hop -> hop.readFrom(reader));
    activity.sessionCount = reader.readVarLong();
    activity.loops.addAll(ListCodec.readList(reader, Activity::readLoop));
    return activity;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(getShardCount());
    listArrays().forEach(counts -> Arrays.stream(counts).forEach(writer::writeVarLong));
    latency.writeTo(writer);
    Arrays.stream(hops).forEach(hop -> hop.writeTo(writer));
    writer.writeVarLong(sessionCount);
    ListCodec.writeList(writer, loops, Activity::writeLoop);
  }

  /** Counts a batch that {@code shard} has answered, at the latency of its oldest request. */
  public void recordBatch(int shard, int requestCount, long latencyNs) {
    latency.recordDuration(latencyNs, requestCount);
    answerCountsByShard[shard] += requestCount;
  }

  /** Counts {@code requestCount} requests that each spent {@code durationNs} in {@code hop}. */
  public void recordHop(Hop hop, long durationNs, int requestCount) {
    getHop(hop).recordDuration(durationNs, requestCount);
  }

  /** Counts a result other than an acceptance. */
  public void recordRefusal(Reason reason) {
    refusalCountsByCode[reason.getCode()]++;
  }

  /** Records a replica's view of {@code shard}. The highest value of each kind is kept. */
  public void recordReplica(int shard, long fillCount, long lagEpochs) {
    lagEpochsByShard[shard] = Math.max(lagEpochsByShard[shard], lagEpochs);
    fillCountsByShard[shard] = Math.max(fillCountsByShard[shard], fillCount);
  }

  /** Call in the order of the node's event loops. {@link #addActivity} does not copy these. */
  public void addLoop(LoopStatistics statistics) {
    loops.add(statistics);
  }

  public List<LoopStatistics> getLoops() {
    return List.copyOf(loops);
  }

  public void addSessions(int count) {
    sessionCount += count;
  }

  /** Includes the activity of another event loop or node. */
  public void addActivity(Activity other) {
    for (int shard = 0; shard < Math.min(getShardCount(), other.getShardCount()); shard++) {
      answerCountsByShard[shard] += other.answerCountsByShard[shard];
      recordReplica(shard, other.fillCountsByShard[shard], other.lagEpochsByShard[shard]);
    }
    Arrays.setAll(
        refusalCountsByCode, code -> refusalCountsByCode[code] + other.refusalCountsByCode[code]);
    latency.addHistogram(other.latency);
    for (Hop hop : Hop.values()) {
      getHop(hop).addHistogram(other.getHop(hop));
    }
    sessionCount += other.sessionCount;
  }

  public int getShardCount() {
    return answerCountsByShard.length;
  }

  /** Returns the number of requests that {@code shard} has answered. */
  public long getAnswerCount(int shard) {
    return answerCountsByShard[shard];
  }

  public long getFillCount(int shard) {
    return fillCountsByShard[shard];
  }

  /** Returns the open epoch of {@code shard} minus the last one that it knows to be settled. */
  public long getLagEpochs(int shard) {
    return lagEpochsByShard[shard];
  }

  /** Returns a count for the label of every reason after which a retry can succeed. */
  public SortedMap<String, Long> getRefusalCounts() {
    return selectCounts(reason -> !reason.endsRetries());
  }

  /** Returns a count for the label of every reason for a rejection or an undecidable request. */
  public SortedMap<String, Long> getRejectionCounts() {
    return selectCounts(reason -> reason.endsRetries() && reason != Reason.NONE);
  }

  private SortedMap<String, Long> selectCounts(Predicate<Reason> filter) {
    SortedMap<String, Long> counts = new TreeMap<>();
    for (Reason reason : Reason.values()) {
      if (filter.test(reason)) {
        counts.put(reason.getLabel(), refusalCountsByCode[reason.getCode()]);
      }
    }
    return counts;
  }

  /** Returns the time from the arrival of requests at a gateway to the shard's answer. */
  public DurationHistogram getLatency() {
    return latency;
  }

  public DurationHistogram getHop(Hop hop) {
    return hops[hop.ordinal()];
  }

  public long getSessionCount() {
    return sessionCount;
  }

  private static LoopStatistics readLoop(ByteReader reader) {
    return new LoopStatistics(reader.readVarLong(), reader.readVarLong(), reader.readString());
  }

  private static void writeLoop(LoopStatistics loop, ByteWriter writer) {
    writer.writeVarLong(loop.busyNs());
    writer.writeVarLong(loop.longestIterationNs());
    writer.writeString(loop.longestIterationCause());
  }

  private List<long[]> listArrays() {
    return List.of(answerCountsByShard, fillCountsByShard, lagEpochsByShard, refusalCountsByCode);
  }
}
