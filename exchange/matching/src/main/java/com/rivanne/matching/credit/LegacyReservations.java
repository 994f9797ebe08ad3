package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;
import static com.rivanne.cluster.credit.ExposureRows.GROSS;
import static com.rivanne.cluster.credit.ExposureRows.NET;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * In cluster version 5, the orders that a shard has refused because they exceed the cap, at most
 * one for each firm. The next report asks the ledger to count such an order in advance. Once that
 * is granted, the shard reports at least the exposures that the order needs, so its retry adds
 * nothing uncounted. Not thread-safe.
 */
final class LegacyReservations {
  /** An unused grant ends after this many counts. */
  static final int LIFETIME_COUNTS = 20;

  private final Int2ObjectHashMap<Reservation> byFirm = new Int2ObjectHashMap<>();
  private final BitSet firms = new BitSet();

  enum Stage {
    REFUSED,
    REPORTED,
    GRANTED
  }

  static final class Reservation {
    private final int side;
    private final long value;
    // The exposures with the order, or Long.MIN_VALUE for the one that it does not raise.
    private final long[] levels = new long[EXPOSURE_COUNT];
    private Stage stage = Stage.REFUSED;
    private int remainingCounts = LIFETIME_COUNTS;

    private Reservation(int side, long value) {
      this.side = side;
      this.value = value;
      Arrays.fill(levels, Long.MIN_VALUE);
    }

    /** Returns whether the order is still to come, so that the shard must keep reporting it. */
    boolean isUnused() {
      return remainingCounts > 0;
    }

    /** Returns the higher of {@code amount} and what is granted of {@code exposure}. */
    long raiseToGrant(int exposure, long amount) {
      return stage == Stage.GRANTED ? Math.max(amount, levels[exposure]) : amount;
    }

    /** If the order is not reported yet, returns true and stores what it adds in {@code target}. */
    boolean reportOrder(ExposureTable table, int firm, long[] target) {
      if (stage != Stage.REFUSED) {
        return false;
      }
      stage = Stage.REPORTED;
      Arrays.fill(target, 0);
      for (int exposure : new int[] {GROSS, NET + side}) {
        target[exposure] = value;
        levels[exposure] = table.getExposure(firm, exposure) + value;
      }
      return true;
    }
  }

  @Nullable Reservation findReservation(int firm) {
    return firms.get(firm) ? byFirm.get(firm) : null;
  }

  /** Do not modify the result. */
  BitSet getFirms() {
    return firms;
  }

  /**
   * Reserves {@code value} unless {@code firm} has a request in progress or an unused grant for the
   * opposite side. If such a grant were replaced, alternating retries of a buy and a sell would
   * livelock. A grant for {@code side} has proved too small, so it is replaced.
   */
  void onOrderRefused(int firm, int side, long value) {
    Reservation existing = findReservation(firm);
    if (existing == null
        || (existing.stage == Stage.GRANTED && (existing.side == side || !existing.isUnused()))) {
      addReservation(firm, new Reservation(side, value));
    }
  }

  /** Returns whether the order has used up a reservation. */
  boolean onOrderAccepted(int firm, int side, long value) {
    Reservation existing = findReservation(firm);
    // The retry of a market order can have a slightly lower value.
    if (existing == null
        || !existing.isUnused()
        || existing.side != side
        || value < existing.value / 2) {
      return false;
    }
    if (existing.stage == Stage.REPORTED) {
      // The ledger's next total may have the order, and the shard must know that it is its own.
      existing.remainingCounts = 0;
    } else {
      removeReservation(firm);
    }
    return true;
  }

  /**
   * Grants the reported orders of {@code grantedFirms}, and ages the grants. The other reported
   * orders are dropped, except those of {@code exactFirms}, for which the ledger is asked again.
   */
  void applyCount(FirmSet grantedFirms, BitSet exactFirms) {
    for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
      Reservation reservation = byFirm.get(firm);
      if (reservation.stage == Stage.REPORTED && grantedFirms.contains(firm)) {
        reservation.stage = Stage.GRANTED;
      } else if (--reservation.remainingCounts <= 0
          || (reservation.stage == Stage.REPORTED && !exactFirms.get(firm))) {
        removeReservation(firm);
      } else if (reservation.stage == Stage.REPORTED) {
        reservation.stage = Stage.REFUSED;
      }
    }
  }

  void removeReservation(int firm) {
    byFirm.remove(firm);
    firms.clear(firm);
  }

  void removeAllReservations() {
    byFirm.clear();
    firms.clear();
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarInt(byFirm.size());
    for (int firm = firms.nextSetBit(0); firm >= 0; firm = firms.nextSetBit(firm + 1)) {
      Reservation reservation = byFirm.get(firm);
      writer.writeVarInt(firm);
      writer.writeByte(reservation.side);
      writer.writeVarLong(reservation.value);
      writer.writeByte(reservation.stage.ordinal());
      writer.writeVarInt(reservation.remainingCounts);
      Arrays.stream(reservation.levels).forEach(writer::writeLong);
    }
  }

  void restoreState(ByteReader reader) {
    for (int remainingCount = reader.readCount(); remainingCount > 0; remainingCount--) {
      int firm = reader.readVarInt();
      Reservation reservation = new Reservation(reader.readByte(), reader.readVarLong());
      reservation.stage = reader.readEnum(Stage.values());
      reservation.remainingCounts = reader.readVarInt();
      Arrays.setAll(reservation.levels, _ -> reader.readLong());
      addReservation(firm, reservation);
    }
  }

  private void addReservation(int firm, Reservation reservation) {
    byFirm.put(firm, reservation);
    firms.set(firm);
  }
}
