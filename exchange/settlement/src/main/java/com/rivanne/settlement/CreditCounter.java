package com.rivanne.settlement;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the firms' exposures over all shards, from a first count with full reports until some shard
 * breaks the chain of counts. It is in no log: the ledger's leader replaces it at any time, and the
 * shards then report in full again. Not thread-safe.
 */
public final class CreditCounter {
  private final @Nullable ExposureReport[] reports;
  private final CreditLimits[] limitsByShard;
  // The shards differ only while a command is incomplete.
  private List<CreditLimits> distinctLimits = List.of();
  // At three times the firm plus the exposure.
  private final Int128Sums sums = new Int128Sums();
  private final BitSet changedFirms = new BitSet();
  private final CreditAllocator allocator = new CreditAllocator(this::getSum);
  private CreditCount count;
  private int missingReportCount;
  private int tradingDay;
  private boolean limitsChanged;
  private boolean broken;

  public CreditCounter(int shardCount, long firstCountId) {
    reports = new ExposureReport[shardCount];
    limitsByShard = new CreditLimits[shardCount];
    Arrays.fill(limitsByShard, CreditLimits.NONE);
    count = CreditCount.createFirst(firstCountId);
    missingReportCount = shardCount;
  }

  /** Returns the count whose reports are being collected. */
  public CreditCount getCount() {
    return count;
  }

  /** Returns whether this counter is of no further use. */
  public boolean isBroken() {
    return broken;
  }

  public boolean hasAllReports() {
    return missingReportCount == 0;
  }

  /** Returns whether the sums have a report of every shard, from this count or the previous one. */
  public boolean hasTotals() {
    return !broken && (hasAllReports() || !count.receipts().isEmpty());
  }

  public List<Integer> listMissingShards() {
    return IntStream.range(0, reports.length)
        .filter(shard -> reports[shard] == null)
        .boxed()
        .toList();
  }

  /** Ignores a repeat, and the answer to any other count. */
  public void addReport(int shard, ExposureReport report) {
    if (broken || report.countId() != count.id() || reports[shard] != null) {
      return;
    }
    if (report.full() != count.receipts().isEmpty()
        || (tradingDay != 0 && report.tradingDay() != tradingDay)) {
      broken = true;
      return;
    }
    tradingDay = report.tradingDay();
    reports[shard] = report;
    missingReportCount--;
    if (report.limits() != null) {
      limitsByShard[shard] = report.limits();
      limitsChanged = true;
    }
    ExposureRows.visitRows(report.changes(), this::addChanges);
    if (hasAllReports() && limitsChanged) {
      adoptLimits();
    }
  }

  /**
   * Replaces the count by the next one. Needs {@link #hasAllReports}.
   *
   * @param exactFirms the firms whose sums must be exact once that count has all reports
   */
  public void startNextCount(FirmSet exactFirms) {
    List<ExposureReport> allReports = Arrays.stream(reports).map(Objects::requireNonNull).toList();
    count = allocator.createCount(count.id() + 1, allReports, changedFirms, exactFirms);
    changedFirms.clear();
    Arrays.fill(reports, null);
    missingReportCount = reports.length;
  }

  /** Returns the firms that have a limit on any shard. Needs {@link #hasTotals}. */
  public FirmSet listLimitedFirms() {
    return distinctLimits.stream()
        .map(CreditLimits::listLimitedFirms)
        .reduce(FirmSet.EMPTY, FirmSet::union);
  }

  /** Needs {@link #hasTotals}. The result is exact for the firms that the count has named. */
  public FirmExposure describeFirm(int firm) {
    FirmExposure exposure =
        new FirmExposure(getSum(firm, GROSS), getSum(firm, NET), getSum(firm, NET + 1), 0, 0);
    for (CreditLimits limits : distinctLimits) {
      exposure =
          exposure.addShard(
              new FirmExposure(
                  0, 0, 0, limits.maxGross().getValue(firm), limits.maxNet().getValue(firm)));
    }
    return exposure;
  }

  private void addChanges(int firm, long[] changes) {
    for (int exposure = EXPOSURE_COUNT - 1; exposure >= 0; exposure--) {
      sums.addValue(EXPOSURE_COUNT * firm + exposure, changes[exposure]);
    }
    changedFirms.set(firm);
  }

  private void adoptLimits() {
    List<CreditLimits> distinct = new ArrayList<>();
    for (int shard = 0; shard < limitsByShard.length; shard++) {
      CreditLimits limits = limitsByShard[shard];
      if (distinct.stream().noneMatch(limits::hasSameValues)) {
        distinct.add(limits);
      }
      limitsByShard[shard] =
          distinct.stream().filter(limits::hasSameValues).findFirst().orElseThrow();
    }
    distinctLimits = distinct;
    allocator.setLimits(distinct);
    limitsChanged = false;
    changedFirms.set(1, Math.max(1, Math.ceilDiv(sums.getCapacity(), EXPOSURE_COUNT)));
  }

  private long getSum(int firm, int exposure) {
    int index = EXPOSURE_COUNT * firm + exposure;
    if (index >= sums.getCapacity()) {
      return 0;
    }
    long low = sums.getLow(index);
    long high = sums.getHigh(index);
    if (high != low >> (Long.SIZE - 1)) {
      return high < 0 ? -SATURATED : SATURATED;
    }
    return Math.clamp(low, -SATURATED, SATURATED);
  }
}
