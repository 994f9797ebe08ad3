package com.rivanne.matching.credit;

import static com.rivanne.cluster.credit.CreditCount.OVER_LIMIT;
import static com.rivanne.cluster.credit.ExposureRows.EXPOSURE_COUNT;

import com.rivanne.cluster.credit.CreditCount;
import com.rivanne.cluster.credit.ExposureRows;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The caps that the ledger has lowered. Every shard has them of every firm that has used half of a
 * limit, so each is rounded down to a floating-point number of 10 bits. Not thread-safe.
 */
final class PublishedCaps {
  private static final int MANTISSA_BITS = 4;
  private static final int CODE_BITS = 10;
  // No cap has this exponent.
  private static final int OVER_LIMIT_CODE = (1 << CODE_BITS) - 1;
  private static final int PRESENT_BIT = 1 << (EXPOSURE_COUNT * CODE_BITS);

  private int[] codesByFirm = {};

  boolean hasCaps(int firm) {
    return firm < codesByFirm.length && codesByFirm[firm] != 0;
  }

  /** Returns a cap or {@code OVER_LIMIT}. Needs {@link #hasCaps}. */
  long getCap(int firm, int exposure) {
    int code = (codesByFirm[firm] >>> (exposure * CODE_BITS)) & OVER_LIMIT_CODE;
    long mantissa = code & ((1 << MANTISSA_BITS) - 1);
    return code == OVER_LIMIT_CODE ? OVER_LIMIT : mantissa << (code >>> MANTISSA_BITS);
  }

  /** Adopts the caps of {@code count}, and adds the firms concerned to {@code changedFirms}. */
  void applyCount(CreditCount count, boolean replacesAll, BitSet changedFirms) {
    for (int firm = 0; replacesAll && firm < codesByFirm.length; firm++) {
      if (hasCaps(firm)) {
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

  void removeAllCaps() {
    codesByFirm = new int[0];
  }

  long estimateHeapBytes() {
    return (long) Integer.BYTES * codesByFirm.length;
  }

  void writeTo(ByteWriter writer) {
    int previousFirm = 0;
    for (int firm = 1; firm < codesByFirm.length; firm++) {
      if (hasCaps(firm)) {
        writer.writeVarInt(firm - previousFirm);
        writer.writeInt(codesByFirm[firm]);
        previousFirm = firm;
      }
    }
    writer.writeVarInt(0);
  }

  void restoreState(ByteReader reader) {
    int firm = 0;
    for (int distance = reader.readVarInt(); distance != 0; distance = reader.readVarInt()) {
      firm += distance;
      setCodes(firm, reader.readInt());
    }
  }

  private static int encodeCap(long cap) {
    int exponent = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(cap) - MANTISSA_BITS);
    return cap == OVER_LIMIT
        ? OVER_LIMIT_CODE
        : (exponent << MANTISSA_BITS) | (int) (cap >>> exponent);
  }

  private void setCodes(int firm, int codes) {
    if (firm >= codesByFirm.length) {
      codesByFirm = Arrays.copyOf(codesByFirm, firm + firm / 8 + 1);
    }
    codesByFirm[firm] = codes;
  }
}
