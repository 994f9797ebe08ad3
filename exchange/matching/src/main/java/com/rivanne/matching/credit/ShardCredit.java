package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.credit.Reservations.Reservation;
import com.rivanne.matching.credit.VenueTotals.Total;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.settlement.ShardEpochs;
import java.util.BitSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far an order may raise a firm's exposures on one shard. Owned by the shard's event
 * loop; changed only by log entries.
 *
 * <p>Each {@link CreditCount} confirms the shard's previous report and produces its next. An
 * exposure may rise to the lower of those two reports plus the cap, and, if the ledger has
 * published the firm's total, only until that total reaches the limit. So an exposure that a count
 * finds over its limit cannot rise above what that count had of it. Take the last count that was
 * within the limit: every shard has reported for it, and has added at most one cap since. The sum
 * over all shards is therefore at most the limit plus their caps, whatever counts are late, lost or
 * repeated.
 *
 * <p>That proof uses only the reported amounts, so it also holds if a report omits a change. A
 * report omits those within the firm's {@linkplain CreditLimits#getShardTolerance tolerance},
 * unless the firm has a total or a reservation, or the count asks for its exact exposures. A firm
 * far from its limits thus costs most counts nothing.
 *
 * <p>A count that does not name the latest report confirms nothing. The shard then reports in full,
 * which makes the ledger start again. That covers a new leader of the ledger, the close of a day,
 * and a log that a recovery or a restore has shortened.
 */
public final class ShardCredit {
  // The cap of an exposure without a limit.
  private static final long NO_CAP = 2 * SATURATED;
  private static final int PRELOADED_FIRM_COUNT = 64;

  private final ExposureTable table;
  private final TradedValues tradedValues;
  private final VenueTotals totals = new VenueTotals();
  private final Reservations reservations = new Reservations();
  private final ExposureRows changeRows = new ExposureRows();
  private final ExposureRows requestRows = new ExposureRows();
  private final long[] row = new long[EXPOSURE_COUNT];
  private CreditLimits limits = CreditLimits.NONE;
  private boolean limitsReported;
  // The firms that have got their first limit since the latest report.
  private final BitSet unreportedFirms = new BitSet();
  // The firms whose latest reported exposures, or limits, no count has confirmed yet.
  private final BitSet unconfirmedFirms = new BitSet();
  private @Nullable ExposureReport report;
  private boolean capsRenewed;
  private long renewalCount;

  public ShardCredit(ShardEpochs epochs) {
    tradedValues = new TradedValues(epochs);
    table = new ExposureTable(tradedValues);
  }

  public ExposureTable getTable() {
    return table;
  }

  public TradedValues getTradedValues() {
    return tradedValues;
  }

  public CreditLimits getLimits() {
    return limits;
  }

  /** Returns the answer to the latest count, or null if there was none since the last reset. */
  public @Nullable ExposureReport getReport() {
    return report;
  }

  /** Returns the number of counts that have renewed the caps. */
  public long getRenewalCount() {
    return renewalCount;
  }

  /**
   * Reads what the first {@code count} of {@code requests} will probably use into the CPU cache.
   */
  public void preloadRequests(OrderRequest[] requests, int count) {
    table.preloadRecords(requests, count);
  }

  public FirmExposure describeFirm(int firm) {
    tradedValues.addPendingFills();
    return table.isLimited(firm)
        ? new FirmExposure(
            table.getExposure(firm, GROSS),
            table.getExposure(firm, NET),
            table.getExposure(firm, NET + 1),
            limits.maxGross().getValue(firm),
            limits.maxNet().getValue(firm))
        : FirmExposure.UNLIMITED;
  }

  /**
   * Decides an order of a limited firm that adds a positive {@code value}. The caller must accept
   * it if the result is {@link Reason#NONE}.
   */
  public Reason admitIncrease(int firm, int side, long value) {
    if (table.admitsIncrease(firm, side, value) || admitsAfterUpdate(firm, side, value)) {
      if (reservations.onOrderAccepted(firm, side, value)) {
        table.markChanged(firm);
      }
      return Reason.NONE;
    }
    if (exceedsLimit(firm, GROSS, value) || exceedsLimit(firm, NET + side, value)) {
      return Reason.CREDIT_LIMIT;
    }
    reservations.onOrderRefused(firm, side, value);
    return Reason.CREDIT_PENDING;
  }

  /** The resting orders of a shard. */
  public interface OpenOrders {
    /** Adds the orders of {@code firms} to their records. */
    void addOrders(BitSet firms);

    /** Takes the orders of {@code firms} out of their records. */
    void removeOrders(BitSet firms);
  }

  /** Applies {@code newLimits}, which differ from the current ones only for {@code firms}. */
  public void setLimits(CreditLimits newLimits, FirmSet firms, OpenOrders orders) {
    tradedValues.addPendingFills();
    limits = newLimits;
    limitsReported = false;
    BitSet changedFirms = toBitSet(firms);
    BitSet limitedFirms = toBitSet(limits.listLimitedFirms());
    BitSet liftedFirms = table.listLimitedFirms();
    liftedFirms.andNot(limitedFirms);
    orders.removeOrders(liftedFirms);
    for (int firm : liftedFirms.stream().toArray()) {
      table.setLimited(firm, false);
      reservations.removeReservation(firm);
    }
    if (limits.isEmpty()) {
      clearCounts();
      return;
    }
    changedFirms.and(limitedFirms);
    BitSet addedFirms = (BitSet) changedFirms.clone();
    addedFirms.andNot(table.listLimitedFirms());
    addedFirms.stream().forEach(firm -> table.setLimited(firm, true));
    orders.addOrders(addedFirms);
    unreportedFirms.or(addedFirms);
    changedFirms.stream().forEach(firm -> setCaps(firm, addedFirms.get(firm)));
  }

  /** Sets every exposure to zero. No limited firm may have an open order. */
  public void startDay() {
    BitSet limitedFirms = table.listLimitedFirms();
    tradedValues.clearValues();
    clearCounts();
    for (int firm : limitedFirms.stream().toArray()) {
      table.setLimited(firm, true);
      setCaps(firm, /* added= */ true);
    }
  }

  /** Applies a count that has at most one receipt. A repeat of the latest count has no effect. */
  public void applyCount(CreditCount count, int tradingDay) {
    ExposureReport previous = report;
    if (previous != null && previous.countId() == count.id()) {
      return;
    }
    boolean confirmed =
        previous != null
            && !count.receipts().isEmpty()
            && count.receipts().getFirst().reportDigest() == previous.digest();
    BitSet firms = table.takeChangedFirms();
    if (confirmed) {
      adoptTotals(count, previous != null && previous.full(), firms);
    }
    boolean renewsCaps = confirmed && count.complete();
    if (!renewsCaps || !capsRenewed) {
      firms.or(table.listLimitedFirms());
    }
    BitSet exactFirms = toBitSet(count.exactFirms());
    exactFirms.and(table.listLimitedFirms());
    firms.or(exactFirms);
    firms.or(reservations.getFirms());
    reservations.applyCount(
        renewsCaps ? count.receipts().getFirst().grantedFirms() : FirmSet.EMPTY, exactFirms);
    unconfirmedFirms.clear();
    for (int firm = firms.nextSetBit(0); firm >= 0; ) {
      int endFirm = table.preloadRecords(firms, firm, PRELOADED_FIRM_COUNT);
      for (; firm != endFirm; firm = firms.nextSetBit(firm + 1)) {
        updateFirm(firm, confirmed, renewsCaps && !unreportedFirms.get(firm));
      }
    }
    unreportedFirms.clear();
    capsRenewed = renewsCaps;
    renewalCount += renewsCaps ? 1 : 0;
    report = createReport(count.id(), tradingDay, /* full= */ !confirmed);
    limitsReported = true;
  }

  /** Returns an encoder of the current state that any thread may run. */
  public Consumer<ByteWriter> captureState() {
    ByteWriter state = new ByteWriter();
    limits.writeTo(state);
    state.writeBoolean(limitsReported);
    state.writeByteArray(unreportedFirms.toByteArray());
    state.writeByteArray(unconfirmedFirms.toByteArray());
    state.writeBoolean(report != null);
    if (report != null) {
      report.writeTo(state);
    }
    state.writeBoolean(capsRenewed);
    state.writeVarLong(renewalCount);
    totals.writeTo(state);
    reservations.writeTo(state);
    return table.captureState().andThen(writer -> writer.writeBytes(state));
  }

  public void restoreState(ByteReader reader) {
    table.restoreState(reader);
    limits = CreditLimits.readFrom(reader);
    limitsReported = reader.readBoolean();
    unreportedFirms.or(BitSet.valueOf(reader.readByteArray()));
    unconfirmedFirms.or(BitSet.valueOf(reader.readByteArray()));
    report = reader.readBoolean() ? ExposureReport.readFrom(reader) : null;
    capsRenewed = reader.readBoolean();
    renewalCount = reader.readVarLong();
    totals.restoreState(reader);
    reservations.restoreState(reader);
  }

  private static BitSet toBitSet(FirmSet firms) {
    BitSet bits = new BitSet();
    for (int range = 0; range < firms.getRangeCount(); range++) {
      bits.set(firms.getFirstFirm(range), firms.getLastFirm(range) + 1);
    }
    return bits;
  }

  private void clearCounts() {
    table.removeAllRecords();
    totals.removeAllTotals();
    reservations.removeAllReservations();
    unreportedFirms.clear();
    unconfirmedFirms.clear();
    report = null;
  }

  private void adoptTotals(CreditCount count, boolean replacesAll, BitSet firms) {
    if (replacesAll) {
      totals.removeAllTotals();
    }
    BitSet publishedFirms = new BitSet();
    totals.applyCount(count, publishedFirms);
    publishedFirms.and(table.listLimitedFirms());
    firms.or(publishedFirms);
  }

  /**
   * Repeats the test after the work that is put off while it passes: the pending fills, and the
   * renewal of the cap of a firm that the latest count had no other reason to visit.
   */
  private boolean admitsAfterUpdate(int firm, int side, long value) {
    tradedValues.addPendingFills();
    table.copyTradedValues(firm);
    if (!table.admitsIncrease(firm, side, value)
        && capsRenewed
        && !unconfirmedFirms.get(firm)
        && totals.findTotal(firm) == null) {
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        long ceiling = table.getReported(firm, exposure) + table.getCap(firm, exposure);
        table.setCeiling(firm, exposure, limitCeiling(firm, exposure, null, ceiling));
      }
    }
    return table.admitsIncrease(firm, side, value);
  }

  private long limitCeiling(int firm, int exposure, @Nullable Total total, long ceiling) {
    if (total != null) {
      return Math.min(ceiling, findLocalLimit(firm, exposure));
    }
    return exposure == GROSS ? Math.min(ceiling, SATURATED - 1) : ceiling;
  }

  /** Returns whether {@code value} does not fit within the limit, as far as this shard knows. */
  private boolean exceedsLimit(int firm, int exposure, long value) {
    return table.getExposure(firm, exposure) + value > findLocalLimit(firm, exposure);
  }

  /** Returns the exposure on this shard at which the firm is known to reach its limit. */
  private long findLocalLimit(int firm, int exposure) {
    long limit = getLimit(firm, exposure);
    Total total = limit == 0 ? null : totals.findTotal(firm);
    long localLimit = total == null ? Long.MAX_VALUE : limit - total.getOtherShards(exposure);
    // Only a net exposure can be negative on the other shards.
    return exposure == GROSS
        ? Math.min(localLimit, limit == 0 ? SATURATED - 1 : limit)
        : localLimit;
  }

  private long getLimit(int firm, int exposure) {
    return (exposure == GROSS ? limits.maxGross() : limits.maxNet()).getValue(firm);
  }

  /** A changed limit lowers the ceilings at once, and raises them with the next count. */
  private void setCaps(int firm, boolean added) {
    long tolerance = SATURATED;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long limit = getLimit(firm, exposure);
      long cap = limit == 0 ? NO_CAP : limits.getShardCap(firm, limit);
      long ceiling =
          Math.min(table.getExposure(firm, exposure) + cap, findLocalLimit(firm, exposure));
      table.setCeiling(
          firm,
          exposure,
          added || limit == 0 ? ceiling : Math.min(ceiling, table.getCeiling(firm, exposure)));
      table.setCap(firm, exposure, cap);
      tolerance =
          limit == 0 ? tolerance : Math.min(tolerance, limits.getShardTolerance(firm, limit));
    }
    table.setTolerance(firm, tolerance);
    unconfirmedFirms.set(firm);
    table.markChanged(firm);
  }

  /** Sets the ceilings of {@code firm}, and adds its rows to the next report. */
  private void updateFirm(int firm, boolean confirmed, boolean renewsCap) {
    Reservation reservation = reservations.findReservation(firm);
    Total total = totals.findTotal(firm);
    table.copyTradedValues(firm);
    table.selectStep(firm, /* exact= */ total != null || reservation != null);
    long changedBits = 0;
    long unconfirmedBits = renewsCap ? 0 : 1;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long previous = table.getReported(firm, exposure);
      long counted = previous;
      long next = table.getExposure(firm, exposure);
      if (reservation != null) {
        counted = reservation.raiseToGrant(exposure, counted);
        next = reservation.isUnused() ? reservation.raiseToGrant(exposure, next) : next;
      }
      long cap = table.getCap(firm, exposure);
      long ceiling =
          Math.min(next + cap, renewsCap ? counted + cap : table.getCeiling(firm, exposure));
      if (total != null && confirmed) {
        total.setOwnPart(exposure, counted);
      }
      table.setCeiling(firm, exposure, limitCeiling(firm, exposure, total, ceiling));
      table.setReported(firm, exposure, next);
      row[exposure] = confirmed ? next - previous : next;
      changedBits |= row[exposure];
      unconfirmedBits |= next - counted;
    }
    if (changedBits != 0) {
      changeRows.addRow(firm, row);
    }
    if (reservation != null && reservation.reportOrder(table, firm, row)) {
      requestRows.addRow(firm, row);
    }
    if (unconfirmedBits != 0) {
      unconfirmedFirms.set(firm);
      if (total != null || !renewsCap) {
        table.markChanged(firm);
      }
    }
  }

  private ExposureReport createReport(long countId, int tradingDay, boolean full) {
    byte[] changes = changeRows.takeRows();
    byte[] requests = requestRows.takeRows();
    long digest = BitMixer.extendDigest(report == null ? tradingDay : report.digest(), countId);
    for (byte[] rows : new byte[][] {changes, requests}) {
      CRC32C checksum = new CRC32C();
      checksum.update(rows);
      digest = BitMixer.extendDigest(digest, checksum.getValue());
    }
    return new ExposureReport(
        countId,
        digest,
        tradingDay,
        full,
        full || !limitsReported ? limits : null,
        changes,
        requests);
  }
}
