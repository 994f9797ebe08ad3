package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;
import static com.rivanne.protocol.FirmExposure.SATURATED;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureReport;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.cluster.credit.ReservationRow;
import com.rivanne.codec.BitMixer;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides how far an order may raise a firm's exposures on one shard. Owned by the shard's event
 * loop; changed only by log entries.
 *
 * <p><b>The bound.</b> An order may raise an exposure to its <i>ceiling</i>, and beyond that only
 * by a {@link Reservation}'s grant. Each {@link CreditCount} confirms the shard's previous report
 * and produces its next. A ceiling is never above the latest report plus the cap. It rises only
 * when a count <i>renews</i> it, to the confirmed report plus the cap. The ledger renews and grants
 * only while the reports, the grants and the caps of all shards add up to at most the limit.
 * Otherwise it publishes lower caps, and a count that changes a firm's caps renews none of them,
 * because other shards may still hold the old ones. So the sum of the ceilings and grants never
 * rises above the limit, whatever counts are late, lost or repeated. {@code credit.pml} checks
 * that. A cap above the default is counted once instead of for every shard.
 *
 * <p>That proof uses only the reported amounts, so it also holds if a report omits a change. A
 * report omits those within the firm's {@linkplain CreditLimits#getShardTolerance tolerance},
 * unless the firm has published caps or a reservation, or the count asks for its exact exposures.
 *
 * <p>A count that does not name the latest report confirms nothing. The shard then reports in full,
 * which makes the ledger start again. That covers a new leader of the ledger, the close of a day,
 * and a log that a recovery or a restore has shortened.
 *
 * <p><b>Rejections.</b> A rejection is final, so it rests either on this shard's gross exposure
 * alone, or on exact totals without grants that the latest count has brought. That count must be
 * recent, and must have started recently or after the order's first refusal.
 */
final class CreditCeilings implements CreditRules {
  // Healthy counts give totals that are 200 to 300 ms old, as measured from the report before them.
  private static final long MAX_TOTALS_AGE_US = TimeUnit.MILLISECONDS.toMicros(350);

  private final ExposureTable table;
  private final TradedValues tradedValues;
  private final ReportChain chain;
  private final LongSupplier clockUs;
  private final Reservations reservations = new Reservations();
  private final ExposureRows changeRows = new ExposureRows();
  private final long[] row = new long[EXPOSURE_COUNT];
  // The shard's times at its latest three reports, the latest first.
  private final long[] reportTimesUs = new long[3];
  private final PublishedCaps publishedCaps;

  CreditCeilings(
      ExposureTable table, TradedValues tradedValues, ReportChain chain, LongSupplier clockUs) {
    this.table = table;
    this.tradedValues = tradedValues;
    this.chain = chain;
    this.clockUs = clockUs;
    publishedCaps = new PublishedCaps(table);
  }

  @Override
  public Reason admitIncrease(OrderRequest request, long value) {
    int firm = request.getFirm();
    int side = request.getSideCode();
    Reservation reservation = reservations.findReservation(firm, side);
    if (reservation == null && table.admitsIncrease(firm, side, value)) {
      return Reason.NONE;
    }
    tradedValues.addPendingFills();
    table.copyTradedValues(firm);
    renewSkippedFirm(firm);
    long orderKey =
        BitMixer.extendDigest(request.getClientOrderId().getHash(), request.getInstrumentId());
    if (exceedsLocalLimit(firm, side, value)) {
      if (reservation != null && reservation.isOwner(orderKey)) {
        reservation.onOrderRejected(orderKey);
      }
      return Reason.CREDIT_LIMIT;
    }
    long excess =
        value - Math.max(0, Math.min(getHeadroom(firm, GROSS), getHeadroom(firm, NET + side)));
    if (excess <= (reservation == null ? 0 : reservation.getGrantedValue())) {
      if (reservation != null) {
        useGrant(firm, side, reservation, orderKey, reservation.isOwner(orderKey) ? value : excess);
      }
      return Reason.NONE;
    }
    return refuseOrder(firm, side, value, orderKey);
  }

  void applyCount(CreditCount count, int tradingDay) {
    ExposureReport previous = chain.report;
    if (previous != null && previous.countId() == count.id()) {
      return;
    }
    boolean confirmed =
        previous != null
            && !count.receipts().isEmpty()
            && count.receipts().getFirst().reportDigest() == previous.digest()
            && (!publishedCaps.hasLostCaps() || chain.unreportedFirms.isEmpty());
    BitSet firms = table.takeChangedFirms();
    reservations.startCount(firms);
    BitSet heldFirms = (BitSet) chain.unreportedFirms.clone();
    BitSet limitedFirms = table.listLimitedFirms();
    BitSet exactFirms = CreditRules.toBitSet(count.exactFirms());
    if (confirmed) {
      adoptReceipt(count.receipts().getFirst());
      publishedCaps.applyCount(count, previous != null && previous.full(), heldFirms);
    }
    BitSet visitedFirms = (BitSet) heldFirms.clone();
    visitedFirms.or(confirmed ? exactFirms : limitedFirms);
    visitedFirms.and(limitedFirms);
    firms.or(visitedFirms);
    boolean renewsCaps = confirmed && count.complete();
    chain.unconfirmedFirms.clear();
    for (int firm = firms.nextSetBit(0); firm >= 0; ) {
      int endFirm = table.preloadRecords(firms, firm, PRELOADED_FIRM_COUNT);
      for (; firm != endFirm; firm = firms.nextSetBit(firm + 1)) {
        releaseGrants(firm, exactFirms.get(firm));
        updateFirm(firm, confirmed, renewsCaps && !heldFirms.get(firm));
      }
    }
    System.arraycopy(reportTimesUs, 0, reportTimesUs, 1, reportTimesUs.length - 1);
    reportTimesUs[0] = clockUs.getAsLong();
    byte[] requests = ReservationRow.encodeRows(reservations.createRows());
    chain.addReport(
        count.id(), tradingDay, !confirmed, renewsCaps, changeRows.takeRows(), requests);
  }

  /** A new or tighter limit leaves no headroom until the ledger has counted under it. */
  @Override
  public void changeLimits(int firm, CreditLimits previousLimits, boolean added) {
    configureCaps(firm);
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long limit = chain.limits.getLimit(firm, exposure);
      long previousLimit = added ? 0 : previousLimits.getLimit(firm, exposure);
      long amount = table.getExposure(firm, exposure);
      if (limit == 0) {
        setCeiling(firm, exposure, NO_CAP);
      } else if (previousLimit == 0
          || limit < previousLimit
          || table.getCap(firm, exposure) < previousLimits.getShardCap(firm, previousLimit)) {
        setCeiling(
            firm, exposure, added ? amount : Math.min(amount, table.getCeiling(firm, exposure)));
        reservations.removeReservations(firm);
      }
    }
    chain.unreportedFirms.set(firm);
  }

  @Override
  public void startDay(int firm) {
    configureCaps(firm);
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      setCeiling(firm, exposure, table.getCap(firm, exposure));
    }
  }

  @Override
  public void removeFirm(int firm) {
    publishedCaps.removeCaps(firm);
    reservations.removeReservations(firm);
  }

  @Override
  public void removeAllFirms() {
    reservations.removeAllReservations();
  }

  @Override
  public long estimateHeapBytes() {
    return reservations.estimateHeapBytes();
  }

  @Override
  public void writeTo(ByteWriter writer) {
    publishedCaps.writeTo(writer);
    reservations.writeTo(writer);
    Arrays.stream(reportTimesUs).forEach(writer::writeVarLong);
    table.getCarries().writeTo(writer);
    tradedValues.getCarries().writeTo(writer);
  }

  @Override
  public void restoreState(ByteReader reader) {
    publishedCaps.restoreState(reader);
    reservations.restoreState(reader);
    Arrays.setAll(reportTimesUs, _ -> reader.readVarLong());
    table.getCarries().restoreState(reader);
    tradedValues.getCarries().restoreState(reader);
  }

  private long getHeadroom(int firm, int exposure) {
    return table.getCeiling(firm, exposure) - table.getExposure(firm, exposure);
  }

  /** Only a net exposure can be negative on other shards. A report cannot state a saturated one. */
  private boolean exceedsLocalLimit(int firm, int side, long value) {
    long grossLimit = chain.limits.getLimit(firm, GROSS);
    return (grossLimit != 0 && table.getExposure(firm, GROSS) + value > grossLimit)
        || (chain.limits.getLimit(firm, NET) != 0
            && table.getExposure(firm, NET + side) + value >= SATURATED);
  }

  /** Moves up to {@code maxValue} from the grant to the ceilings. */
  private void useGrant(int firm, int side, Reservation reservation, long orderKey, long maxValue) {
    long value = Math.clamp(maxValue, 0, reservation.getGrantedValue());
    reservation.onOrderAccepted(orderKey, value);
    setCeiling(firm, GROSS, table.getCeiling(firm, GROSS) + value);
    setCeiling(firm, NET + side, table.getCeiling(firm, NET + side) + value);
  }

  private Reason refuseOrder(int firm, int side, long value, long orderKey) {
    Reservation reservation = reservations.addReservation(firm, side);
    boolean exceedsTotals = exceedsTotals(firm, side, value, reservation);
    if (exceedsTotals
        && isRecent(reportTimesUs[reservation.hasTotalsAfterRefusal(orderKey) ? 0 : 2])) {
      reservation.onOrderRejected(orderKey);
      return Reason.CREDIT_LIMIT;
    }
    // If any order replaced the owner, the retries of two orders would livelock.
    long ownerValue = reservation.getRequestedValue();
    if ((ownerValue == 0 && !reservation.hasProtectedGrant())
        || reservation.isOwner(orderKey)
        || (!exceedsTotals && exceedsTotals(firm, side, ownerValue, reservation))) {
      reservation.requestCredit(orderKey, value);
    }
    return Reason.CREDIT_PENDING;
  }

  private boolean isRecent(long timeUs) {
    return Math.abs(clockUs.getAsLong() - timeUs) <= MAX_TOTALS_AGE_US;
  }

  private boolean exceedsTotals(int firm, int side, long value, Reservation reservation) {
    return reservation.hasTotals()
        && (exceedsTotal(firm, GROSS, value, reservation)
            || exceedsTotal(firm, NET + side, value, reservation));
  }

  private boolean exceedsTotal(int firm, int exposure, long value, Reservation reservation) {
    long limit = chain.limits.getLimit(firm, exposure);
    return limit != 0
        && reservation.getOtherShards(exposure) + table.getExposure(firm, exposure) + value > limit;
  }

  /** Renews the ceilings of a firm that the latest count had no other reason to visit. */
  private void renewSkippedFirm(int firm) {
    if (chain.capsRenewed && !chain.unconfirmedFirms.get(firm)) {
      for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
        long ceiling = table.getReported(firm, exposure) + getCap(firm, exposure);
        setCeiling(firm, exposure, Math.max(ceiling, table.getCeiling(firm, exposure)));
      }
    }
  }

  private void adoptReceipt(CreditCount.Receipt receipt) {
    for (ReservationRow grant : ReservationRow.decodeRows(receipt.grants())) {
      Reservation reservation = findReportedReservation(grant.firm(), grant.side());
      if (reservation != null) {
        reservation.addGrant(grant.grantedValue());
      }
    }
    ExposureRows.visitRows(
        receipt.totals(),
        (firm, totals) -> {
          for (int side = 0; side < 2; side++) {
            Reservation reservation = findReportedReservation(firm, side);
            for (int exposure = 0; reservation != null && exposure < EXPOSURE_COUNT; exposure++) {
              reservation.setOtherShards(
                  exposure, totals[exposure] - table.getReported(firm, exposure));
            }
          }
        });
  }

  /** Returns null also if the ledger has decided under limits that have since changed. */
  private @Nullable Reservation findReportedReservation(int firm, int side) {
    return chain.unreportedFirms.get(firm) ? null : reservations.findReservation(firm, side);
  }

  /** A count names a firm when an order waits, for which another shard's surplus may be needed. */
  private void releaseGrants(int firm, boolean releasesSurplus) {
    for (int side = 0; side < 2; side++) {
      Reservation reservation = reservations.findReservation(firm, side);
      if (reservation == null) {
        continue;
      }
      if (Math.min(getCap(firm, GROSS), getCap(firm, NET + side)) < 0) {
        reservation.releaseGrant();
      } else if (releasesSurplus) {
        reservation.releaseSurplus();
      }
    }
  }

  /** Sets the ceilings of {@code firm}, and adds its changes to the next report. */
  private void updateFirm(int firm, boolean confirmed, boolean renewsCap) {
    boolean hasReservation = reservations.hasReservation(firm);
    table.copyTradedValues(firm);
    table.selectStep(firm, /* exact= */ publishedCaps.hasCaps(firm) || hasReservation);
    long changedBits = 0;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long previous = table.getReported(firm, exposure);
      long next = table.getExposure(firm, exposure);
      long counted = hasReservation ? previous + sumUsedGrants(firm, exposure) : previous;
      long ceiling = (confirmed ? Math.min(counted, next) : next) + getCap(firm, exposure);
      setCeiling(
          firm,
          exposure,
          renewsCap ? ceiling : Math.min(ceiling, table.getCeiling(firm, exposure)));
      table.setReported(firm, exposure, next);
      row[exposure] = confirmed ? next - previous : next;
      changedBits |= row[exposure];
    }
    if (changedBits != 0) {
      changeRows.addRow(firm, row);
    }
    if (changedBits != 0 || !renewsCap) {
      chain.unconfirmedFirms.set(firm);
    }
  }

  private long sumUsedGrants(int firm, int exposure) {
    long sum = 0;
    for (int side = 0; side < 2; side++) {
      Reservation reservation = reservations.findReservation(firm, side);
      if (reservation != null && (exposure == GROSS || exposure == NET + side)) {
        sum += reservation.getUsedValue();
      }
    }
    return sum;
  }

  private long getCap(int firm, int exposure) {
    long configuredCap = table.getCap(firm, exposure);
    if (!publishedCaps.hasCaps(firm) || configuredCap == NO_CAP) {
      return configuredCap;
    }
    long cap = publishedCaps.getCap(firm, exposure);
    // Over a limit, an order must not take the credit that a cancel has just freed.
    return cap == CreditCount.OVER_LIMIT ? -NO_CAP : Math.min(configuredCap, cap);
  }

  private void setCeiling(int firm, int exposure, long ceiling) {
    table.setCeiling(
        firm,
        exposure,
        table.getCap(firm, exposure) == NO_CAP
            ? Math.max(0, table.getExposure(firm, exposure)) + NO_CAP
            : Math.min(ceiling, SATURATED - 1));
  }

  private void configureCaps(int firm) {
    long tolerance = SATURATED;
    for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
      long limit = chain.limits.getLimit(firm, exposure);
      table.setCap(firm, exposure, limit == 0 ? NO_CAP : chain.limits.getShardCap(firm, limit));
      if (limit != 0) {
        tolerance = Math.min(tolerance, chain.limits.getShardTolerance(firm, limit));
      }
    }
    table.setTolerance(firm, tolerance);
    chain.unconfirmedFirms.set(firm);
    table.markChanged(firm);
  }
}
