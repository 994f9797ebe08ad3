package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.CreditCount.OVER_LIMIT;
import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.BitSet;

/**
 * The caps that the ledger has lowered. Every shard has them of every firm that has used half of a
 * limit, so each is rounded down to a floating-point number of 10 bits, which fit in the firm's
 * record. Not thread-safe.
 */
final class PublishedCaps {
  private static final int MANTISSA_BITS = 4;
  private static final int CODE_BITS = 10;
  // No cap has this exponent.
  private static final int OVER_LIMIT_CODE = (1 << CODE_BITS) - 1;
  private static final int PRESENT_BIT = 1 << (EXPOSURE_COUNT * CODE_BITS);

  private final ExposureTable table;
  // Whether the ledger may assume caps of a firm that has no limit here, and so no record.
  private boolean hasLostCaps;

  PublishedCaps(ExposureTable table) {
    this.table = table;
  }

  boolean hasCaps(int firm) {
    return table.getCapCodes(firm) != 0;
  }

  /** If so, a firm that gets a limit must wait for a new counter, which publishes all caps. */
  boolean hasLostCaps() {
    return hasLostCaps;
  }

  /** Returns a cap or {@code OVER_LIMIT}. Needs {@link #hasCaps}. */
  long getCap(int firm, int exposure) {
    int code = (table.getCapCodes(firm) >>> (exposure * CODE_BITS)) & OVER_LIMIT_CODE;
    long mantissa = code & ((1 << MANTISSA_BITS) - 1);
    return code == OVER_LIMIT_CODE ? OVER_LIMIT : mantissa << (code >>> MANTISSA_BITS);
  }

  /** Adopts the caps of {@code count}, and adds the firms concerned to {@code changedFirms}. */
  void applyCount(CreditCount count, boolean replacesAll, BitSet changedFirms) {
    if (replacesAll) {
      hasLostCaps = false;
      for (int firm : table.listLimitedFirms().stream().filter(this::hasCaps).toArray()) {
        setCodes(firm, 0);
        changedFirms.set(firm);
      }
    }
    for (int firm : count.withdrawnFirms().streamFirms().toArray()) {
      setCodes(firm, 0);
      changedFirms.set(firm);
    }
    ExposureRows.visitRows(
        count.caps(),
        (firm, caps) -> {
          int codes = PRESENT_BIT;
          for (int exposure = 0; exposure < EXPOSURE_COUNT; exposure++) {
            codes |= encodeCap(caps[exposure]) << (exposure * CODE_BITS);
          }
          setCodes(firm, codes);
          changedFirms.set(firm);
        });
  }

  /** Call once {@code firm} has lost its limits. */
  void removeCaps(int firm) {
    hasLostCaps |= hasCaps(firm);
    table.setCapCodes(firm, 0);
  }

  void writeTo(ByteWriter writer) {
    writer.writeBoolean(hasLostCaps);
  }

  void restoreState(ByteReader reader) {
    hasLostCaps = reader.readBoolean();
  }

  private static int encodeCap(long cap) {
    int exponent = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(cap) - MANTISSA_BITS);
    return cap == OVER_LIMIT
        ? OVER_LIMIT_CODE
        : (exponent << MANTISSA_BITS) | (int) (cap >>> exponent);
  }

  private void setCodes(int firm, int codes) {
    if (table.isLimited(firm)) {
      table.setCapCodes(firm, codes);
    } else {
      hasLostCaps |= codes != 0;
    }
  }
}
