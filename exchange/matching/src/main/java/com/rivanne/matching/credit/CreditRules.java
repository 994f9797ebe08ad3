package com.rivanne.matching.credit;

import com.rivanne.cluster.control.CreditLimits;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import java.util.BitSet;

/** The part of {@link ShardCredit} that depends on the cluster version. */
interface CreditRules {
  /** The cap of an exposure without a limit. */
  long NO_CAP = 2 * FirmExposure.SATURATED;

  int PRELOADED_FIRM_COUNT = 64;

  static BitSet toBitSet(FirmSet firms) {
    BitSet bits = new BitSet();
    for (int range = 0; range < firms.getRangeCount(); range++) {
      bits.set(firms.getFirstFirm(range), firms.getLastFirm(range) + 1);
    }
    return bits;
  }

  /** See {@link ShardCredit#admitIncrease}. */
  Reason admitIncrease(OrderRequest request, long value);

  /** Applies the current limits to a firm that had {@code previousLimits}, or none if added. */
  void changeLimits(int firm, CreditLimits previousLimits, boolean added);

  /** Gives its first caps of a day to a firm without any exposure. */
  void startDay(int firm);

  void removeFirm(int firm);

  void removeAllFirms();

  long estimateHeapBytes();

  void writeTo(ByteWriter writer);

  void restoreState(ByteReader reader);
}
