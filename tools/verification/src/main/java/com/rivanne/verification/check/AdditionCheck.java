package com.rivanne.verification.check;

import com.rivanne.protocol.Reason;
import com.rivanne.verification.event.Event;
import java.util.HashMap;
import java.util.Map;

/** Checks that no gateway or shard forgets an added firm or instrument. */
final class AdditionCheck {
  private AdditionCheck() {}

  static void checkAdditions(RecordIndex index, Findings findings) {
    Map<Integer, Long> orderIdsByFirm = new HashMap<>();
    for (Event.AdditionUsed use : index.findEvents(Event.AdditionUsed.class)) {
      if (use.reason().getStatus().isFinal()) {
        long firstOrderId = orderIdsByFirm.computeIfAbsent(use.firm(), _ -> use.orderId());
        findings.checkThat(
            Promise.DURABILITY,
            use.reason() == Reason.NONE && use.orderId() == firstOrderId,
            () -> "expected the acceptance of order " + firstOrderId + ", found " + use);
      }
    }
  }
}
