package com.rivanne.node.control;

import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeCommand.BookSplit.Transfer;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.protocol.Limits;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the positions in one instrument into the transfers of its split. Not thread-safe. */
final class SplitTransfers {
  private static final BigInteger MAX_QUANTITY = BigInteger.valueOf(Limits.MAX_QUANTITY);

  private final ChangeRecord record;
  private final Split split;
  // Null once there are too many.
  private @Nullable List<Transfer> transfers = new ArrayList<>();

  SplitTransfers(ChangeRecord record) {
    this.record = record;
    split = (Split) record.change().terms();
  }

  void addPosition(int firm, BigInteger position) {
    // The venue account ends with the opposite of all others, which includes its own scaled shares.
    if (firm == split.venueAccount()) {
      return;
    }
    BigInteger remainder =
        position
            .multiply(BigInteger.valueOf(split.newShares()))
            .divide(BigInteger.valueOf(split.oldShares()))
            .subtract(position);
    while (transfers != null && remainder.signum() != 0) {
      BigInteger change = remainder.min(MAX_QUANTITY).max(MAX_QUANTITY.negate());
      transfers.add(new Transfer(firm, change.longValueExact()));
      remainder = remainder.subtract(change);
      if (transfers.size() > BookSplit.MAX_TRANSFER_COUNT) {
        transfers = null;
      }
    }
  }

  BookSplit createCommand() {
    return new BookSplit(record, transfers);
  }
}
