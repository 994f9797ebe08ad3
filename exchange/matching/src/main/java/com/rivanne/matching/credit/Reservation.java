package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;

import com.rivanne.cluster.credit.ReservationRow;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmExposure;
import java.util.Arrays;

/**
 * A shard's exchange with the ledger about the orders of one firm and side that exceed the cap. The
 * reports repeat the request of one refused order, the <i>owner</i>, until the ledger grants it or
 * the order is rejected. Any order of the side may use a grant. Not thread-safe.
 */
final class Reservation {
  /** A reservation ends this many counts after its latest refusal, grant or use. */
  static final int LIFETIME_COUNTS = 20;

  // The count that follows a report starts after that report.
  private static final int REPORTS_UNTIL_LATER_COUNT = 2;

  private final long[] otherShards = new long[EXPOSURE_COUNT];
  private long ownerKey;
  private long requestedValue;
  // The number of reports since the owner's first refusal.
  private int reportCount;
  private long grantedValue;
  // The part of grantedValue that the owner has asked for.
  private long owedValue;
  // What orders have taken from grants since the latest report.
  private long usedValue;
  // What orders have taken from all its grants.
  private long totalUsedValue;
  private int remainingCounts;
  // Whether the latest count has set otherShards.
  private boolean hasTotals;
  private boolean totalsFollowRefusal;
  // Whether the owner has taken the reservation from an order that was still waiting.
  private boolean hasDisplacedOrder;

  static Reservation readFrom(ByteReader reader) {
    Reservation reservation = new Reservation();
    Arrays.setAll(reservation.otherShards, _ -> reader.readSignedVarLong());
    reservation.ownerKey = reader.readLong();
    reservation.requestedValue = reader.readVarLong();
    reservation.reportCount = reader.readVarInt();
    reservation.grantedValue = reader.readVarLong();
    reservation.owedValue = reader.readVarLong();
    reservation.usedValue = reader.readVarLong();
    reservation.totalUsedValue = reader.readVarLong();
    reservation.remainingCounts = reader.readVarInt();
    reservation.hasTotals = reader.readBoolean();
    reservation.totalsFollowRefusal = reader.readBoolean();
    reservation.hasDisplacedOrder = reader.readBoolean();
    return reservation;
  }

  void writeTo(ByteWriter writer) {
    Arrays.stream(otherShards).forEach(writer::writeSignedVarLong);
    writer.writeLong(ownerKey);
    writer.writeVarLong(requestedValue);
    writer.writeVarInt(reportCount);
    writer.writeVarLong(grantedValue);
    writer.writeVarLong(owedValue);
    writer.writeVarLong(usedValue);
    writer.writeVarLong(totalUsedValue);
    writer.writeVarInt(remainingCounts);
    writer.writeBoolean(hasTotals);
    writer.writeBoolean(totalsFollowRefusal);
    writer.writeBoolean(hasDisplacedOrder);
  }

  long getRequestedValue() {
    return requestedValue;
  }

  long getGrantedValue() {
    return grantedValue;
  }

  long getUsedValue() {
    return usedValue;
  }

  boolean isOwner(long orderKey) {
    return orderKey == ownerKey;
  }

  /**
   * Returns whether a grant waits for the owner's retry, and no other order may release it: during
   * the count that has brought it, and for good if the owner has displaced an order that did not
   * fit.
   */
  boolean hasProtectedGrant() {
    return owedValue > 0 && (hasDisplacedOrder || remainingCounts == LIFETIME_COUNTS);
  }

  boolean hasTotals() {
    return hasTotals;
  }

  /** Returns whether the totals were counted after the first refusal of {@code orderKey}. */
  boolean hasTotalsAfterRefusal(long orderKey) {
    return totalsFollowRefusal && isOwner(orderKey);
  }

  /** Returns the firm's exposure on the other shards, without grants. Needs {@link #hasTotals}. */
  long getOtherShards(int exposure) {
    return otherShards[exposure];
  }

  void setOtherShards(int exposure, long amount) {
    otherShards[exposure] = amount;
    hasTotals = true;
    totalsFollowRefusal = requestedValue > 0 && reportCount >= REPORTS_UNTIL_LATER_COUNT;
  }

  /** Makes a refused order the owner. A grant has proved too small for it, and is released. */
  void requestCredit(long orderKey, long value) {
    if (!isOwner(orderKey) || requestedValue == 0) {
      reportCount = 0;
      hasDisplacedOrder = requestedValue > 0;
      totalsFollowRefusal = false;
    }
    ownerKey = orderKey;
    requestedValue = value;
    releaseGrant();
    remainingCounts = LIFETIME_COUNTS;
  }

  void addGrant(long value) {
    if (requestedValue > 0) {
      grantedValue = value;
      owedValue = Math.min(value, requestedValue);
      requestedValue = 0;
      remainingCounts = LIFETIME_COUNTS;
    }
  }

  /** Records an accepted order that takes {@code value} from the grant. */
  void onOrderAccepted(long orderKey, long value) {
    grantedValue -= value;
    usedValue += value;
    totalUsedValue = Math.min(FirmExposure.SATURATED, totalUsedValue + value);
    owedValue = Math.min(owedValue, grantedValue);
    if (isOwner(orderKey)) {
      requestedValue = 0;
      owedValue = 0;
    }
    if (requestedValue == 0 && grantedValue == 0 && (value > 0 || isOwner(orderKey))) {
      remainingCounts = 0;
    } else if (value > 0 && owedValue == 0) {
      remainingCounts = LIFETIME_COUNTS;
    }
  }

  /** Keeps the totals coming, so that the firm's next orders beyond its limit need not wait. */
  void onOrderRejected(long orderKey) {
    if (isOwner(orderKey)) {
      requestedValue = 0;
      releaseGrant();
    }
    if (requestedValue == 0 && grantedValue == 0) {
      remainingCounts = LIFETIME_COUNTS;
    }
  }

  void releaseGrant() {
    grantedValue = 0;
    owedValue = 0;
  }

  /** Releases the part of the grant that no order has asked for. */
  void releaseSurplus() {
    // An empty reservation would ask for totals, which stops every shard's surplus.
    if (grantedValue > 0 && owedValue == 0) {
      remainingCounts = 0;
    }
    grantedValue = owedValue;
  }

  /** Call before a count's grants and totals. */
  void startCount() {
    hasTotals = false;
    totalsFollowRefusal = false;
    remainingCounts--;
  }

  boolean isExpired() {
    return remainingCounts <= 0;
  }

  ReservationRow createRow(int firm, int side) {
    usedValue = 0;
    reportCount = Math.min(REPORTS_UNTIL_LATER_COUNT, reportCount + 1);
    return new ReservationRow(firm, side, requestedValue, grantedValue, totalUsedValue);
  }
}
