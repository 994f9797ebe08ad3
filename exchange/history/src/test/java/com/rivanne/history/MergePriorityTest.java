package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.OrderRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

class MergePriorityTest {
  private final TestReplica replica = new TestReplica(HistoryConfig.SMALL, 1);

  @Test
  void shouldWriteTheQueuedTablesBeforeTheFirstMerge() {
    // Falling IDs are indexed. These fill six tables, of which the first four can be merged.
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    for (int number = 110; number > 0; number--) {
      order.getClientOrderId().setNumber(number);
      replica.history.getRecorder().beginOrder(order);
      replica.history.getRecorder().finishOrder(true);
    }
    replica.history.captureSnapshot();

    List<String> fileNames = List.of();
    for (int count = 0; count < 100 && !fileNames.contains("ids-000000000000-1.runs"); count++) {
      replica.runOneWriterTask();
      fileNames = replica.getDirectory().listFiles();
    }

    assertThat(fileNames).contains("ids-000000000000-1.runs", "ids-000000000004-0.runs");
  }
}
