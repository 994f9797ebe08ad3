package com.rivanne.benchmarks;

import com.rivanne.cluster.ClusterConfig;
import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.CreditCount.Receipt;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.shard.RequestRecord;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.ReportSink;
import com.rivanne.history.ReportTarget;
import com.rivanne.load.traffic.RequestGenerator;
import com.rivanne.load.traffic.RequestTracker;
import com.rivanne.load.traffic.TrafficPlan;
import com.rivanne.load.verification.Violations;
import com.rivanne.load.workload.Workload;
import com.rivanne.matching.ResultListener;
import com.rivanne.matching.ShardEntries;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.settlement.ShardEpochs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.LongArrayQueue;

/**
 * Records the log entries that the load generator's burst produces. The generator cancels only
 * orders that still rest, so it needs results and fills: the recorder applies each entry to shards
 * of its own, and the generator's tracker verifies their answers. Not thread-safe.
 */
final class FlowRecorder implements AutoCloseable {
  /** The seed decides which shards are busiest, and thus the leaders' share of the requests. */
  static final String SEED_PROPERTY = "rivanne.benchmark.seed";

  private static final int INITIAL_CREDIT_COUNTS = 3;
  private static final double BURST_DURATION_S = TimeUnit.HOURS.toSeconds(12);
  private static final long END_OF_TIME_NS = TimeUnit.DAYS.toNanos(1);
  private static final int SETTLEMENT_LAG_EPOCHS = 2;

  private final Venue venue;
  private final boolean hasCreditLimits;
  private long creditCountId;
  private final int requestsPerRound;
  private final long requestsPerEpoch;
  private final ShardGroup shards;
  private final List<ShardLog> logs = new ArrayList<>();
  private final Violations violations = new Violations();
  private final TrafficPlan plan;
  private final RequestTracker tracker;
  private final RequestGenerator generator;
  private final RequestRecord record = new RequestRecord();
  private Consumer<ExecutionReport> fillListener = _ -> {};
  private long nowNs;
  private long requestCount;
  private long sealedEpoch;

  /** The workload's rate and resting orders are scaled to the instruments of {@code venue}. */
  FlowRecorder(Venue venue, Traffic traffic, int meanRequestsPerEntry) throws IOException {
    this.venue = venue;
    hasCreditLimits = traffic == Traffic.LIMITED_FIRMS;
    requestsPerRound = meanRequestsPerEntry * venue.shardCount();
    double share = (double) venue.instrumentCount() / Venue.FULL_INSTRUMENT_COUNT;
    Workload full = traffic.loadWorkload();
    Workload workload =
        full.withRate(full.rate() * share)
            .withRestingOrders((int) (full.restingOrders() * share))
            .withBurstDuration(BURST_DURATION_S);
    requestsPerEpoch = (long) (workload.rate() * ShardEpochs.EPOCH_DURATION_NS / 1e9);
    FirmSet firms = FirmSet.ofRange(1, Venue.FIRM_COUNT);
    SplittableRandom random = new SplittableRandom(Long.getLong(SEED_PROPERTY, System.nanoTime()));
    plan = new TrafficPlan(workload, firms, venue.createReferenceData(), random);
    tracker = new RequestTracker(plan, firms, violations);
    tracker.setFirstEpoch(1);
    generator = new RequestGenerator(plan, firms, tracker, random, this::addRequest);
    shards = new ShardGroup(venue);
    for (int shard = 0; shard < venue.shardCount(); shard++) {
      logs.add(new ShardLog(shard));
      shards.setLiveTarget(shard, ReportTarget.adaptSink(logs.getLast()));
    }
  }

  ShardGroup getShards() {
    return shards;
  }

  void setFillListener(Consumer<ExecutionReport> listener) {
    fillListener = listener;
  }

  /** Records the orders that fill the books. Call it once, before {@link #recordBurst}. */
  List<Round> recordFilling() {
    generator.startPhases(0, 1, 0, Integer.MAX_VALUE);
    List<Round> rounds = recordBurst(Integer.MAX_VALUE);
    generator.startPhases(plan.getBurstIndex(), plan.getBurstIndex() + 1, nowNs, Integer.MAX_VALUE);
    return rounds;
  }

  /** Records the next {@code count} requests, with a seal for each 100 ms of the burst's rate. */
  List<Round> recordBurst(int count) {
    List<Round> rounds = new ArrayList<>();
    int remainingCount = count;
    while (remainingCount > 0 && generator.isRunning()) {
      remainingCount -=
          generator.sendDueRequests(END_OF_TIME_NS, Math.min(remainingCount, requestsPerRound));
      rounds.add(finishRound());
    }
    if (!violations.getMessages().isEmpty()) {
      throw new IllegalStateException("verification failed: " + violations.getMessages());
    }
    return rounds;
  }

  /** Returns {@link ShardGroup#countSequences} after all rounds so far. */
  long countSequences() {
    return shards.countSequences();
  }

  @Override
  public void close() throws IOException {
    shards.close();
  }

  private void addRequest(long correlationId) {
    OrderRequest request = tracker.readRequest(correlationId);
    nowNs = tracker.getScheduledNs(correlationId);
    requestCount++;
    logs.get(venue.getShard(request.getInstrumentId())).addRequest(request, correlationId);
  }

  private Round finishRound() {
    List<Round.Entry> entries = new ArrayList<>();
    for (ShardLog log : logs) {
      if (!log.records.isEmpty()) {
        entries.add(log.commitRequests());
      }
    }
    if (requestCount / requestsPerEpoch > sealedEpoch) {
      sealedEpoch++;
      long settledEpoch = Math.max(0, sealedEpoch - SETTLEMENT_LAG_EPOCHS);
      byte[] seal = ShardEntries.encodeSealEpoch(sealedEpoch, settledEpoch);
      logs.forEach(log -> entries.add(log.commitPayload(seal)));
      if (hasCreditLimits) {
        addCreditEntries(entries);
      }
    }
    tracker.expireEndedOrders((_, _) -> true);
    return new Round(entries);
  }

  /** Sets the limits after the first seal, and counts. A new limit has no cap before its counts. */
  private void addCreditEntries(List<Round.Entry> entries) {
    if (sealedEpoch == 1) {
      logs.forEach(log -> entries.add(log.commitPayload(encodeLimits(log.shard))));
    }
    for (int count = sealedEpoch == 1 ? INITIAL_CREDIT_COUNTS : 1; count > 0; count--) {
      creditCountId++;
      logs.forEach(log -> entries.add(log.commitPayload(encodeCreditCount(log.shard))));
    }
  }

  private byte[] encodeLimits(int shard) {
    long limit = CreditLimits.MAX_LIMIT;
    return ShardEntries.encodeCommand(
        shards.getState(shard).getCommands().getControls().revision(),
        new SetCreditLimits(ClusterConfig.ALL_FIRMS, limit, limit, 0, Venue.FULL_SHARD_COUNT));
  }

  private byte[] encodeCreditCount(int shard) {
    ExposureReport report = shards.getState(shard).getCredit().getReport();
    List<Receipt> receipts =
        report == null
            ? List.of()
            : List.of(new Receipt(report.digest(), new byte[0], new byte[0]));
    return ShardEntries.encodeCreditCount(
        new CreditCount(creditCountId, receipts, true, new byte[0], FirmSet.EMPTY, FirmSet.EMPTY));
  }

  /** The log of one shard, and the requests that wait for its next entry. */
  private final class ShardLog implements ResultListener, ReportSink {
    private final int shard;
    private final ByteWriter records = new ByteWriter();
    private final LongArrayQueue correlationIds = new LongArrayQueue();
    private final long[] sequenceByConnection = new long[Venue.getConnection(Venue.FIRM_COUNT) + 1];

    ShardLog(int shard) {
      this.shard = shard;
    }

    void addRequest(OrderRequest request, long correlationId) {
      int connection = Venue.getConnection(request.getFirm());
      long streamId = BitMixer.mixBits(connection);
      record.getRequest().copyFrom(request);
      record.setStreamPosition(streamId, ++sequenceByConnection[connection], false);
      record.writeToBatch(records);
      correlationIds.addLong(correlationId);
    }

    Round.Entry commitRequests() {
      byte[] batch = records.toByteArray();
      records.clear();
      return commitEntry(shards.buildEntry(shard, batch, correlationIds.size()));
    }

    Round.Entry commitPayload(byte[] payload) {
      return commitEntry(new Round.Entry(shard, payload, new byte[0], 0));
    }

    private Round.Entry commitEntry(Round.Entry entry) {
      shards.applyOwnEntry(entry, this);
      return entry;
    }

    @Override
    public void onResult(Reason reason, long orderId, int tradingDay) {
      tracker.recordResult(correlationIds.removeLong(), reason, orderId);
    }

    @Override
    public boolean isSelected(int firm, ReportKind kind) {
      return kind == ReportKind.FILL;
    }

    @Override
    public void onReport(ExecutionReport report) {
      fillListener.accept(report);
      tracker.recordFill(
          tracker.findOrderKey(report),
          report.getOrderId(),
          report.getInstrumentId(),
          report.getQuantity(),
          report.getRemainingQuantity());
    }
  }
}
