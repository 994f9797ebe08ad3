package com.rivanne.verification.check;

import com.rivanne.client.Request;
import com.rivanne.protocol.Reason;
import com.rivanne.verification.event.Event;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that no gateway or shard forgets an added firm or instrument, or a rejection that preceded
 * it.
 */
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
    checkRaces(index, findings);
  }

  private static void checkRaces(RecordIndex index, Findings findings) {
    Map<Request, Event.AdditionRaced> firstResults = new HashMap<>();
    for (Event.AdditionRaced race : index.findEvents(Event.AdditionRaced.class)) {
      if (race.reason().getStatus().isFinal()) {
        Event.AdditionRaced first = firstResults.computeIfAbsent(race.request(), _ -> race);
        findings.checkThat(
            Promise.IDEMPOTENCE,
            race.reason() == first.reason() && race.orderId() == first.orderId(),
            () -> "expected the result of " + first + ", found " + race);
      }
    }
  }
}
