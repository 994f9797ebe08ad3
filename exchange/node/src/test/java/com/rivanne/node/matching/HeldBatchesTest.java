package com.rivanne.node.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HeldBatchesTest {
  private final HeldBatches held = new HeldBatches();
  private final List<Integer> scannedNumbers = new ArrayList<>();

  @Test
  void shouldScanABatchOnlyOnceItIsNearAdmission() {
    for (int number = 0; number < 10; number++) {
      HeldBatches.Batch batch = new HeldBatches.Batch();
      batch.records.wrap(new byte[] {(byte) number}, 0, 1);
      batch.requestCount = 2048;
      held.addCopy(batch, 0);
      held.prefetchBatches(this::scanRecords);
    }
    assertThat(scannedNumbers).containsExactly(0, 1, 2);

    for (int count = 0; count < 5; count++) {
      held.removeFirst();
    }
    held.prefetchBatches(this::scanRecords);

    assertThat(scannedNumbers).containsExactly(0, 1, 2, 5, 6, 7);
  }

  private boolean scanRecords(ByteReader records) {
    scannedNumbers.add(records.readByte());
    return true;
  }
}
