package com.rivanne.settlement;

import static com.rivanne.cluster.credit.CreditCount.OVER_LIMIT;
import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.CreditCount.Receipt;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.cluster.credit.ReservationRow;
import com.rivanne.protocol.FirmSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Divides each firm's remaining credit into the shards' caps and their grants for refused orders.
 * The shards' class {@code CreditCeilings} has the proof of the bound. Not thread-safe.
 *
 * <p>Every shard logs each change of a firm's caps, so they change in large steps: to half of what
 * the remaining credit would permit, once they no longer fit or once that doubles them.
 *
 * <p>A shard is <i>stale</i> if it has not answered the latest count. It may still hold any cap
 * that has been replaced since all shards last answered, so that much is held back for it.
 */
final class CreditAllocator {
  // Together, these keep a count within a frame and a log entry.
  private static final int MAX_CAP_CHANGES = 32_768;
  private static final int MAX_ANSWERED_ROWS = 32_768;
  // A surplus is at least the free credit over this.
  private static final int MIN_SURPLUS_DIVISOR = 8;

  private final Sums sums;
  private final Int2ObjectHashMap<long[]> publishedCaps = new Int2ObjectHashMap<>();
  // The highest caps that each firm has had since all shards last answered, if they have changed.
  private Int2ObjectHashMap<long[]> replacedCaps = new Int2ObjectHashMap<>();
  private int staleShardCount;
  // The firms whose caps may have to change.
  private final BitSet outdatedFirms = new BitSet();
  // For the count that is being built: all grants, and the requests that wait for credit to be
  // free.
  private final Int2ObjectHashMap<long[]> grantedValues = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<long[]> waitingValues = new Int2ObjectHashMap<>();
  private final long[] row = new long[EXPOSURE_COUNT];
  private List<CreditLimits> distinctLimits = List.of();
  // The firms that the latest count has asked exact exposures of.
  private BitSet exactFirms = new BitSet();

  /** The sums of the shards' latest reports. */
  @FunctionalInterface
  interface Sums {
    long getSum(int firm, int exposure);
  }

  /**
   * The limit of one exposure. While the shards differ, it has their lowest limit and highest cap.
   *
   * @param capCount how many caps must fit within the remaining credit
   * @param maxError how far the sum of the reports can be off while they may omit changes
   */
  private record Terms(long limit, long cap, int capCount, long maxError) {
    /** Returns the credit that must remain for a cap of {@code amount}. */
    long computeMargin(long amount, boolean exact) {
      // The caps of all shards cover what their reports omit.
      return capCount * Math.max(0, amount) + (exact || capCount > 1 ? 0 : maxError);
    }
  }

  CreditAllocator(Sums sums) {
    this.sums = sums;
  }

  /** Takes the limits of all shards, without repeats. */
  void setLimits(List<CreditLimits> limits) {
    distinctLimits = limits;
    publishedCaps.keySet().forEach(outdatedFirms::set);
  }

  /** Returns whether one count can still give a stale shard all the caps that it has missed. */
  boolean canSkipShards() {
    return replacedCaps.size() <= MAX_CAP_CHANGES;
  }

  /**
   * Answers the latest {@code reports} of all shards.
   *
   * @param openReceipts by shard, those to which there is no answer yet. Such a shard gets nothing.
   * @param changedFirms the firms whose sums or limits may differ from those of the last call
   * @param readFirms the firms whose exact exposures the caller needs of this count
   */
  CreditCount createCount(
      long id,
      List<ExposureReport> reports,
      Map<Integer, Receipt> openReceipts,
      BitSet changedFirms,
      FirmSet readFirms) {
    staleShardCount = (int) reports.stream().filter(report -> report.countId() != id - 1).count();
    replacedCaps.keySet().forEach(outdatedFirms::set);
    if (staleShardCount == 0 && !replacedCaps.isEmpty()) {
      replacedCaps = new Int2ObjectHashMap<>();
    }
    // Two ledger leaders can each collect first reports, in another order on each shard. Only one
    // of them can get two counts in a row from every shard, so only then is credit given out.
    boolean isEstablished = !reports.getFirst().full();
    List<List<ReservationRow>> rowsByShard = new ArrayList<>();
    for (int shard = 0; shard < reports.size(); shard++) {
      List<ReservationRow> rows = ReservationRow.decodeRows(reports.get(shard).requests());
      addHeldGrants(rows);
      rowsByShard.add(openReceipts.containsKey(shard) ? List.of() : rows);
    }
    openReceipts.values().forEach(open -> addHeldGrants(ReservationRow.decodeRows(open.grants())));
    long requestingCount = rowsByShard.stream().filter(rows -> !rows.isEmpty()).count();
    int maxRowCount = isEstablished ? (int) (MAX_ANSWERED_ROWS / Math.max(1, requestingCount)) : 0;
    BitSet nextExactFirms = new BitSet();
    List<Answer> answers = new ArrayList<>();
    for (List<ReservationRow> rows : rowsByShard) {
      answers.add(answerRows(rows, id * maxRowCount, maxRowCount, nextExactFirms));
    }
    List<Receipt> receipts = new ArrayList<>();
    for (int shard = 0; shard < reports.size(); shard++) {
      receipts.add(createReceipt(reports.get(shard), answers.get(shard), nextExactFirms));
    }
    readFirms.streamFirms().forEach(nextExactFirms::set);
    outdatedFirms.or(changedFirms);
    markReservedFirms();
    BitSet publishedFirms = new BitSet();
    boolean complete = updateCaps(publishedFirms);
    if (staleShardCount > openReceipts.size()) {
      // A stale shard has answered, and gets the caps that it has missed.
      replacedCaps.keySet().forEach(publishedFirms::set);
    }
    ExposureRows caps = new ExposureRows();
    IntStream.Builder withdrawnFirms = IntStream.builder();
    for (int firm : publishedFirms.stream().toArray()) {
      long[] firmCaps = publishedCaps.get(firm);
      if (firmCaps == null) {
        withdrawnFirms.add(firm);
      } else {
        caps.addRow(firm, firmCaps);
      }
    }
    // The next count must notice a reservation that has ended.
    markReservedFirms();
    grantedValues.clear();
    waitingValues.clear();
    exactFirms = nextExactFirms;
    return new CreditCount(
        id,
        receipts,
        complete && isEstablished,
        caps.takeRows(),
        FirmSet.of(withdrawnFirms.build().toArray()),
        FirmSet.of(exactFirms.stream().toArray()));
  }

  /** The requests of one shard that are granted, and the firms whose totals it gets. */
  private record Answer(List<ReservationRow> grantedRequests, BitSet totalFirms) {}

  /** Answers up to {@code maxCount} rows from {@code offset} on, so that each gets its turn. */
  private Answer answerRows(
      List<ReservationRow> rows, long offset, int maxCount, BitSet nextExactFirms) {
    Answer answer = new Answer(new ArrayList<>(), new BitSet());
    for (int index = 0; index < rows.size(); index++) {
      ReservationRow request = rows.get(index);
      boolean hasTurn = Math.floorMod(index - offset, rows.size()) < maxCount;
      long value = request.requestedValue();
      if (hasTurn && value > 0 && value <= findFreeCredit(request)) {
        addValue(grantedValues, request, value);
        answer.grantedRequests().add(request);
      } else if (request.needsTotals()) {
        nextExactFirms.set(request.firm());
        if (staleShardCount == 0 && hasTurn && isExact(request.firm())) {
          answer.totalFirms().set(request.firm());
        }
        if (mayFit(request)) {
          addValue(waitingValues, request, value);
        }
      }
    }
    return answer;
  }

  /**
   * With the default cap, a grant has a surplus unless another order waits. So a firm whose orders
   * go to few shards is not held to the cap, which is a small part of its credit.
   */
  private Receipt createReceipt(ExposureReport report, Answer answer, BitSet waitingFirms) {
    List<ReservationRow> grants = new ArrayList<>();
    for (ReservationRow request : answer.grantedRequests()) {
      int firm = request.firm();
      long surplus = hasDefaultCaps(firm) && !waitingFirms.get(firm) ? selectSurplus(request) : 0;
      addValue(grantedValues, request, surplus);
      grants.add(
          new ReservationRow(firm, request.side(), 0, request.requestedValue() + surplus, 0));
    }
    ExposureRows totals = new ExposureRows();
    for (int firm : answer.totalFirms().stream().toArray()) {
      Arrays.setAll(row, exposure -> sums.getSum(firm, exposure));
      totals.addRow(firm, row);
    }
    return new Receipt(report.digest(), ReservationRow.encodeRows(grants), totals.takeRows());
  }

  /** A large surplus lowers every shard's cap, so only a shard that has used as much gets one. */
  private long selectSurplus(ReservationRow request) {
    long freeCredit = Math.max(0, findFreeCredit(request));
    return Math.clamp(request.usedValue(), freeCredit / MIN_SURPLUS_DIVISOR, freeCredit / 2);
  }

  /** Returns what can be granted to the side of {@code request} beside the caps in force. */
  private long findFreeCredit(ReservationRow request) {
    int firm = request.firm();
    long freeCredit = SATURATED;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      Terms terms = request.raisesExposure(exposure) ? findTerms(firm, exposure) : null;
      if (terms != null) {
        long margin = terms.computeMargin(getCap(firm, exposure, terms), isExact(firm));
        freeCredit = Math.min(freeCredit, getRemainingCredit(firm, exposure, terms) - margin);
      }
    }
    return freeCredit;
  }

  /** Returns whether {@code request} may fit once the caps and the other grants are released. */
  private boolean mayFit(ReservationRow request) {
    int firm = request.firm();
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      Terms terms = request.raisesExposure(exposure) ? findTerms(firm, exposure) : null;
      if (terms != null
          && sums.getSum(firm, exposure) + request.requestedValue() - terms.limit()
              > (isExact(firm) ? 0 : terms.maxError())) {
        return false;
      }
    }
    return true;
  }

  /** Returns false if a cap that must fall has to wait for a later count. */
  private boolean updateCaps(BitSet publishedFirms) {
    int changeCount = 0;
    boolean complete = true;
    for (int firm = outdatedFirms.nextSetBit(0);
        firm >= 0 && complete;
        firm = outdatedFirms.nextSetBit(firm + 1)) {
      boolean mustFall = false;
      boolean mayRise = false;
      boolean isConfigured = true;
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        Terms terms = findTerms(firm, exposure);
        row[exposure] = 0;
        if (terms != null) {
          long credit = getCreditForCaps(firm, exposure, terms);
          long cap = getCap(firm, exposure, terms);
          long newCap = selectCap(terms, credit, isExact(firm));
          mustFall |=
              cap >= 0 && terms.computeMargin(cap, publishedCaps.containsKey(firm)) > credit;
          mayRise |= newCap > cap && (newCap == terms.cap() || newCap >= 2 * cap);
          isConfigured &= newCap == terms.cap();
          row[exposure] = newCap;
        }
      }
      boolean changes = isConfigured ? publishedCaps.containsKey(firm) : mustFall || mayRise;
      if (changes && ++changeCount > MAX_CAP_CHANGES) {
        complete = !mustFall;
        continue;
      }
      outdatedFirms.clear(firm);
      if (changes) {
        publishedFirms.set(firm);
        recordReplacedCaps(
            firm, isConfigured ? publishedCaps.remove(firm) : publishedCaps.put(firm, row.clone()));
      }
    }
    return complete;
  }

  /** {@code caps} is null for the configured ones. */
  private void recordReplacedCaps(int firm, long @Nullable [] caps) {
    long[] highestCaps = replacedCaps.computeIfAbsent(firm, _ -> new long[EXPOSURE_COUNT]);
    Arrays.setAll(
        highestCaps,
        exposure -> caps == null ? SATURATED : Math.max(highestCaps[exposure], caps[exposure]));
  }

  private void addHeldGrants(List<ReservationRow> rows) {
    rows.forEach(held -> addValue(grantedValues, held, held.grantedValue()));
  }

  private static long selectCap(Terms terms, long credit, boolean exact) {
    long margin = terms.computeMargin(terms.cap(), /* exact= */ false);
    if (credit >= margin + margin / 4) {
      return terms.cap();
    }
    long share = Math.max(0, credit - (exact ? 0 : terms.maxError())) / terms.capCount();
    return credit < 0 ? OVER_LIMIT : Math.min(terms.cap(), share) / 2;
  }

  private long getCreditForCaps(int firm, int exposure, Terms terms) {
    long credit = getRemainingCredit(firm, exposure, terms);
    return credit < 0 ? credit : Math.max(0, credit - getValue(waitingValues, firm, exposure));
  }

  private long getRemainingCredit(int firm, int exposure, Terms terms) {
    // The bound of a raised cap allows for the configured cap on every shard.
    long staleCap =
        terms.capCount() == 1 ? 0 : Math.min(terms.cap(), getValue(replacedCaps, firm, exposure));
    return terms.limit()
        - sums.getSum(firm, exposure)
        - getValue(grantedValues, firm, exposure)
        - staleShardCount * staleCap;
  }

  private long getCap(int firm, int exposure, Terms terms) {
    long[] caps = publishedCaps.get(firm);
    return caps == null ? terms.cap() : Math.min(terms.cap(), caps[exposure]);
  }

  /** Returns whether the latest reports have every change of {@code firm}. */
  private boolean isExact(int firm) {
    return exactFirms.get(firm) || publishedCaps.containsKey(firm);
  }

  private boolean hasDefaultCaps(int firm) {
    return distinctLimits.stream().allMatch(limits -> limits.shardCaps().getValue(firm) == 0);
  }

  /** Returns null if no shard limits that exposure. */
  private @Nullable Terms findTerms(int firm, int exposure) {
    Terms terms = null;
    for (CreditLimits limits : distinctLimits) {
      long limit = limits.getLimit(firm, exposure);
      if (limit == 0) {
        continue;
      }
      long cap = limits.getShardCap(firm, limit);
      int capCount = limits.isHardLimit(firm, limit) ? limits.shardCount() : 1;
      long maxError = limits.shardCount() * limits.getShardTolerance(firm, limit);
      terms =
          terms == null
              ? new Terms(limit, cap, capCount, maxError)
              : new Terms(
                  Math.min(limit, terms.limit()),
                  Math.max(cap, terms.cap()),
                  Math.min(capCount, terms.capCount()),
                  Math.max(maxError, terms.maxError()));
    }
    return terms;
  }

  private void markReservedFirms() {
    grantedValues.keySet().forEach(outdatedFirms::set);
    waitingValues.keySet().forEach(outdatedFirms::set);
  }

  private static long getValue(Int2ObjectHashMap<long[]> values, int firm, int exposure) {
    long[] amounts = values.isEmpty() ? null : values.get(firm);
    return amounts == null ? 0 : amounts[exposure];
  }

  private static void addValue(Int2ObjectHashMap<long[]> values, ReservationRow row, long value) {
    for (int exposure = 0; exposure < EXPOSURE_COUNT && value > 0; exposure++) {
      if (row.raisesExposure(exposure)) {
        long[] amounts = values.computeIfAbsent(row.firm(), _ -> new long[EXPOSURE_COUNT]);
        amounts[exposure] = Math.min(2 * SATURATED, amounts[exposure] + value);
      }
    }
  }
}
