package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.matching.credit.LegacyReservations.Reservation;
import com.rivanne.matching.credit.LegacyVenueTotals.Total;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Replays the credit decisions of cluster version 5. An exposure may rise to the lower of the last
 * two reports plus the cap, and, if the ledger has published the firm's total, only until that
 * total reaches the limit. Owned by the shard's event loop.
 */
final class LegacyShardCredit implements CreditRules {
  // By default the caps of all shards added up to this many limits.
  private static final int DEFAULT_TOTAL_CAP_FACTOR = 4;

  private final ExposureTable table;
  private final TradedValues tradedValues;
  private final ReportChain chain;
  private final LegacyVenueTotals totals = new LegacyVenueTotals();
  private final LegacyReservations reservations = new LegacyReservations();
  private final ExposureRows changeRows = new ExposureRows();
  private final ExposureRows requestRows = new ExposureRows();
  private final long[] row = new long[EXPOSURE_COUNT];

  LegacyShardCredit(ExposureTable table, TradedValues tradedValues, ReportChain chain) {
    this.table = table;
    this.tradedValues = tradedValues;
    this.chain = chain;
  }

  @Override
  public Reason admitIncrease(OrderRequest request, long value) {
    int firm = request.getFirm();
    int side = request.getSideCode();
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

  @Override
  public void changeLimits(int firm, CreditLimits previousLimits, boolean added) {
    if (added) {
      chain.unreportedFirms.set(firm);
    }
    setCaps(firm, added);
  }

  @Override
  public void startDay(int firm) {
    setCaps(firm, /* added= */ true);
  }

  @Override
  public void removeFirm(int firm) {
    reservations.removeReservation(firm);
  }

  void applyCount(LegacyCreditCount count, int tradingDay) {
    ExposureReport previous = chain.report;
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
    if (!renewsCaps || !chain.capsRenewed) {
      firms.or(table.listLimitedFirms());
    }
    BitSet exactFirms = CreditRules.toBitSet(count.exactFirms());
    exactFirms.and(table.listLimitedFirms());
    firms.or(exactFirms);
    firms.or(reservations.getFirms());
    reservations.applyCount(
        renewsCaps ? count.receipts().getFirst().grantedFirms() : FirmSet.EMPTY, exactFirms);
    chain.unconfirmedFirms.clear();
    for (int firm = firms.nextSetBit(0); firm >= 0; ) {
      int endFirm = table.preloadRecords(firms, firm, PRELOADED_FIRM_COUNT);
      for (; firm != endFirm; firm = firms.nextSetBit(firm + 1)) {
        updateFirm(firm, confirmed, renewsCaps && !chain.unreportedFirms.get(firm));
      }
    }
    chain.addReport(
        count.id(),
        tradingDay,
        !confirmed,
        renewsCaps,
        changeRows.takeRows(),
        requestRows.takeRows());
  }

  @Override
  public long estimateHeapBytes() {
    // This state is replaced before the replica serves a request.
    return 0;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    totals.writeTo(writer);
    reservations.writeTo(writer);
  }

  @Override
  public void restoreState(ByteReader reader) {
    totals.restoreState(reader);
    reservations.restoreState(reader);
  }

  @Override
  public void removeAllFirms() {
    totals.removeAllTotals();
    reservations.removeAllReservations();
  }

  private void adoptTotals(LegacyCreditCount count, boolean replacesAll, BitSet firms) {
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
        && chain.capsRenewed
        && !chain.unconfirmedFirms.get(firm)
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
    long limit = chain.limits.getLimit(firm, exposure);
    Total total = limit == 0 ? null : totals.findTotal(firm);
    long localLimit = total == null ? Long.MAX_VALUE : limit - total.getOtherShards(exposure);
    // Only a net exposure can be negative on the other shards.
    return exposure == GROSS
        ? Math.min(localLimit, limit == 0 ? SATURATED - 1 : limit)
        : localLimit;
  }

  private long getShardCap(int firm, long limit) {
    long cap = chain.limits.shardCaps().getValue(firm);
    long defaultCap = Math.ceilDiv(DEFAULT_TOTAL_CAP_FACTOR * limit, chain.limits.shardCount());
    return Math.min(limit, cap == 0 ? defaultCap : cap);
  }

  /** A changed limit lowers the ceilings at once, and raises them with the next count. */
  private void setCaps(int firm, boolean added) {
    long tolerance = SATURATED;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long limit = chain.limits.getLimit(firm, exposure);
      long cap = limit == 0 ? NO_CAP : getShardCap(firm, limit);
      long ceiling =
          Math.min(table.getExposure(firm, exposure) + cap, findLocalLimit(firm, exposure));
      table.setCeiling(
          firm,
          exposure,
          added || limit == 0 ? ceiling : Math.min(ceiling, table.getCeiling(firm, exposure)));
      table.setCap(firm, exposure, cap);
      tolerance =
          limit == 0 ? tolerance : Math.min(tolerance, chain.limits.computeTolerance(cap, limit));
    }
    table.setTolerance(firm, tolerance);
    chain.unconfirmedFirms.set(firm);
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
      chain.unconfirmedFirms.set(firm);
      if (total != null || !renewsCap) {
        table.markChanged(firm);
      }
    }
  }
}
