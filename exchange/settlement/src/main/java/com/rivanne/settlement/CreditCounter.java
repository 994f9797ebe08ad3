package com.rivanne.settlement;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.cluster.credit.OpenCounts;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sums the firms' exposures over all shards, from a first count with full reports until some shard
 * breaks the chain of counts. It is in no log: the ledger's leader replaces it at any time, and the
 * shards then report in full again. Not thread-safe.
 *
 * <p>The counts go on without a shard that is overdue, so that its outage does not stop the others.
 * It keeps its latest report, its grants and its caps, and its open count stays open.
 */
public final class CreditCounter {
  // So many counts need every shard after a start, which excludes another leader's counter, and
  // after a change of limits, so that no shard keeps a cap from before it.
  private static final int MIN_COMPLETE_COUNTS = 2;
  private static final int MAX_EXPECTED_DELAY_CUTS = 25;
  // With the next count, this keeps a cut within a frame.
  private static final int MAX_OPEN_COUNT_BYTES = 2 << 20;

  // By shard: its latest report, and the count that it is to answer.
  private final @Nullable ExposureReport[] reports;
  private final CreditCount[] openCounts;
  // By shard: the cuts at which its open count, and the one before, had no answer.
  private final int[] delayCuts;
  private final int[] previousDelayCuts;
  private final CreditLimits[] limitsByShard;
  // The shards differ only while a command is incomplete.
  private List<CreditLimits> distinctLimits = List.of();
  // At three times the firm plus the exposure.
  private final Int128Sums sums = new Int128Sums();
  private final BitSet changedFirms = new BitSet();
  private final CreditAllocator allocator = new CreditAllocator(this::getSum);
  private CreditCount count;
  private int missingReportCount;
  private int completeCountCount;
  private int tradingDay;
  private boolean limitsChanged;
  private boolean broken;

  public CreditCounter(int shardCount, long firstCountId) {
    reports = new ExposureReport[shardCount];
    limitsByShard = new CreditLimits[shardCount];
    Arrays.fill(limitsByShard, CreditLimits.NONE);
    count = CreditCount.createFirst(firstCountId);
    missingReportCount = shardCount;
    openCounts = new CreditCount[shardCount];
    Arrays.fill(openCounts, count);
    delayCuts = new int[shardCount];
    previousDelayCuts = new int[shardCount];
  }

  public OpenCounts getOpenCounts() {
    return new OpenCounts(List.of(openCounts));
  }

  /** Returns the latest count. */
  public CreditCount getCount() {
    return count;
  }

  /** Returns whether this counter is of no further use. */
  public boolean isBroken() {
    return broken;
  }

  /** Returns whether every shard has answered the latest count. */
  public boolean hasAllReports() {
    return missingReportCount == 0;
  }

  /** Returns whether the sums have a report of every shard, from this count or an earlier one. */
  public boolean hasTotals() {
    return !broken && (hasAllReports() || !count.receipts().isEmpty());
  }

  /** Returns the shards that have not answered the latest count. */
  public List<Integer> listMissingShards() {
    return IntStream.range(0, reports.length)
        .filter(shard -> !hasAnswered(shard, count))
        .boxed()
        .toList();
  }

  /** Returns the shards that have not answered their open counts. */
  public List<Integer> listSilentShards() {
    return listMissingShards().stream()
        .filter(shard -> !hasAnswered(shard, openCounts[shard]))
        .toList();
  }

  /**
   * Call at each cut, and {@link #startNextCount} if it returns true. A shard's timeout grows with
   * its previous delay, because only a count of all shards lets an order be rejected.
   */
  public boolean checkCountDue() {
    List<Integer> silentShards = listSilentShards();
    silentShards.forEach(shard -> delayCuts[shard]++);
    return silentShards.isEmpty()
        || (completeCountCount >= MIN_COMPLETE_COUNTS
            && silentShards.size() < reports.length
            && silentShards.stream()
                .allMatch(shard -> delayCuts[shard] > 1 + 2 * previousDelayCuts[shard])
            && allocator.canSkipShards()
            && measureOpenCountBytes() <= MAX_OPEN_COUNT_BYTES);
  }

  /** Ignores a repeat, and the answer to any other count. */
  public void addReport(int shard, ExposureReport report) {
    CreditCount openCount = openCounts[shard];
    if (broken || report.countId() != openCount.id() || hasAnswered(shard, openCount)) {
      return;
    }
    if (report.full() != openCount.receipts().isEmpty()
        || (tradingDay != 0 && report.tradingDay() != tradingDay)) {
      broken = true;
      return;
    }
    tradingDay = report.tradingDay();
    reports[shard] = report;
    missingReportCount -= openCount.id() == count.id() ? 1 : 0;
    previousDelayCuts[shard] = Math.min(delayCuts[shard], MAX_EXPECTED_DELAY_CUTS);
    delayCuts[shard] = 0;
    if (report.limits() != null) {
      limitsByShard[shard] = report.limits();
      limitsChanged = true;
      completeCountCount = 0;
    }
    ExposureRows.visitRows(report.changes(), this::addChanges);
    if (hasAllReports()) {
      completeCountCount = Math.min(MIN_COMPLETE_COUNTS, completeCountCount + 1);
    }
    if (limitsChanged && listSilentShards().isEmpty()) {
      adoptLimits();
    }
  }

  /**
   * Replaces the count by the next one. Needs {@link #hasAllReports} or {@link #checkCountDue}.
   *
   * @param exactFirms the firms whose sums must be exact once that count has all reports
   */
  public void startNextCount(FirmSet exactFirms) {
    List<ExposureReport> allReports = Arrays.stream(reports).map(Objects::requireNonNull).toList();
    Map<Integer, CreditCount.Receipt> openReceipts = new HashMap<>();
    listSilentShards()
        .forEach(shard -> openReceipts.put(shard, openCounts[shard].receipts().get(shard)));
    count =
        allocator.createCount(count.id() + 1, allReports, openReceipts, changedFirms, exactFirms);
    changedFirms.clear();
    Arrays.setAll(openCounts, shard -> openReceipts.containsKey(shard) ? openCounts[shard] : count);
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

  private boolean hasAnswered(int shard, CreditCount question) {
    ExposureReport report = reports[shard];
    return report != null && report.countId() == question.id();
  }

  private int measureOpenCountBytes() {
    ByteWriter writer = new ByteWriter();
    OpenCounts.writeNullable(writer, getOpenCounts());
    return writer.getLength();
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
