package com.rivanne.matching;

import static com.rivanne.cluster.control.ShardCommand.SetCreditLimits.UNCHANGED;

import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.CreditCounter;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** Several shards and the ledger's counter, between which a test passes the counts. */
final class CreditVenue {
  private final List<TestShard> shards;
  private final BitSet downShards = new BitSet();
  private CreditCounter counter;
  private long timeUs;
  private long countDurationMs = 100;
  private FirmSet exactFirms = FirmSet.EMPTY;

  CreditVenue(int shardCount) {
    shards =
        LongStream.range(0, shardCount)
            .mapToObj(seed -> new TestShard(seed, ShardLimits.DEFAULT))
            .toList();
    counter = new CreditCounter(shardCount, 1);
  }

  TestShard getShard(int shard) {
    return shards.get(shard);
  }

  CreditCounter getCounter() {
    return counter;
  }

  /** Sets the limits on every shard, and waits for the counts as the operator's command does. */
  void setLimits(FirmSet firms, long maxGross, long maxNet, long shardCap) {
    storeLimits(firms, maxGross, maxNet, shardCap);
    runCounts(3);
  }

  void storeLimits(FirmSet firms, long maxGross, long maxNet, long shardCap) {
    var command = new SetCreditLimits(firms, maxGross, maxNet, shardCap, shards.size());
    shards.forEach(shard -> shard.applyCommand(command));
  }

  void setGrossLimit(long maxGross, long shardCap) {
    setLimits(FirmSet.of(1), maxGross, UNCHANGED, shardCap);
  }

  Reason submitRequest(int shard, OrderRequest request) {
    return getShard(shard).submitRequest(request).reason();
  }

  /** Submits {@code request} again after each count, for as long as it is pending. */
  Reason submitUntilFinal(int shard, OrderRequest request) {
    Reason reason = submitRequest(shard, request);
    for (int count = 0; count < 3 && reason == Reason.CREDIT_PENDING; count++) {
      runCounts(1);
      reason = submitRequest(shard, request);
    }
    return reason;
  }

  FirmExposure sumExposure(int firm) {
    return shards.stream()
        .map(shard -> shard.getState().getCredit().describeFirm(firm))
        .reduce(FirmExposure.UNLIMITED, FirmExposure::addShard);
  }

  /** Reads as the ledger's leader does, from a count that names {@code firm}. */
  FirmExposure readFromLedger(int firm) {
    exactFirms = FirmSet.of(firm);
    runCounts(1);
    exactFirms = FirmSet.EMPTY;
    return counter.describeFirm(firm);
  }

  void runCounts(int countCount) {
    for (int count = 0; count < countCount; count++) {
      advanceTimeMs(countDurationMs);
      advanceCount();
      for (int shard = 0; shard < shards.size(); shard++) {
        if (!downShards.get(shard)) {
          applyOpenCount(shard);
          deliverReport(shard);
        }
      }
    }
  }

  /** Makes {@link #runCounts} leave out {@code shard}, or include it again. */
  void setShardDown(int shard, boolean isDown) {
    downShards.set(shard, isDown);
  }

  void setCountDurationMs(long durationMs) {
    countDurationMs = durationMs;
  }

  /** Sets every shard's time with an entry that has no other effect. */
  void advanceTimeMs(long durationMs) {
    timeUs += 1000 * durationMs;
    byte[] entry = ShardEntries.addTime(ShardEntries.encodeRaiseVersion(1), timeUs);
    shards.forEach(shard -> shard.applyEntry(entry));
  }

  static ExposureReport removeRequests(ExposureReport report) {
    return new ExposureReport(
        report.countId(),
        report.digest(),
        report.tradingDay(),
        report.full(),
        report.limits(),
        report.changes(),
        new byte[0]);
  }

  /** Does what the ledger's leader does before a cut. */
  void advanceCount() {
    if (counter.isBroken()) {
      replaceLeader();
    } else if (counter.checkCountDue()) {
      counter.startNextCount(exactFirms);
    }
  }

  void replaceLeader() {
    counter = new CreditCounter(shards.size(), counter.getCount().id() + 1);
  }

  void applyOpenCount(int shard) {
    applyCount(shard, counter.getOpenCounts().countsByShard().get(shard));
  }

  void applyCount(int shard, CreditCount count) {
    getShard(shard).applyEntry(ShardEntries.encodeCreditCount(count.selectShard(shard)));
  }

  void deliverReport(int shard) {
    ExposureReport report = getShard(shard).getState().getCredit().getReport();
    if (report != null) {
      counter.addReport(shard, report);
    }
  }
}
