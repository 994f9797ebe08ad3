package com.rivanne.node.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeCommand.BookSplit.Transfer;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.protocol.Limits;
import java.math.BigInteger;
import java.util.List;
import org.junit.jupiter.api.Test;

class SplitTransfersTest {
  private static final long MAX = Limits.MAX_QUANTITY;

  @Test
  void shouldTruncateTowardZeroAndSkipTheVenueAccount() {
    assertThat(computeTransfers(new Split(3, 2, 5), 5, -5, 1, -9, 8))
        .containsExactly(new Transfer(1, 2), new Transfer(2, -2), new Transfer(4, -4));
    assertThat(computeTransfers(new Split(1, 10, 5), 9, -19))
        .containsExactly(new Transfer(1, -9), new Transfer(2, 18));
  }

  @Test
  void shouldDivideALargeChangeAndGiveUpBeyondTheLimit() {
    assertThat(computeTransfers(new Split(3, 1, 5), -MAX - 1))
        .containsExactly(new Transfer(1, -MAX), new Transfer(1, -MAX), new Transfer(1, -2));
    long largest = MAX * BookSplit.MAX_TRANSFER_COUNT;
    assertThat(computeTransfers(new Split(2, 1, 5), largest)).hasSize(BookSplit.MAX_TRANSFER_COUNT);
    assertThat(computeTransfers(new Split(2, 1, 5), largest, 1)).isNull();
    assertThat(computeTransfers(new Split(10_000, 1, 5), Long.MAX_VALUE, 1)).isNull();
  }

  private static List<Transfer> computeTransfers(Split split, long... positionsByFirm) {
    var change = new InstrumentChange("s", 2, split);
    var transfers =
        new SplitTransfers(new ChangeRecord(0, change, ChangeRecord.State.ADJUSTING, 1));
    for (int index = 0; index < positionsByFirm.length; index++) {
      transfers.addPosition(index + 1, BigInteger.valueOf(positionsByFirm[index]));
    }
    return transfers.createCommand().transfers();
  }
}
