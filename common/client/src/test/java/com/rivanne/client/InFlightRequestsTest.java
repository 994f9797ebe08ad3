package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class InFlightRequestsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shouldKeepInterleavedQueuesInOrderWhileItGrowsAndShrinks() {
    InFlightRequests requests = new InFlightRequests();
    long[] queues = {InFlightRequests.EMPTY_QUEUE, InFlightRequests.EMPTY_QUEUE};
    List<Queue<List<Object>>> expectedQueues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
    for (int step = 0; step < 100_000; step++) {
      int index = random.nextInt(queues.length);
      Queue<List<Object>> expected = expectedQueues.get(index);
      // The first queue is often empty. The second grows and drains in turn.
      int growth = step % 50_000 < 20_000 ? index : 0;
      if (expected.isEmpty() || random.nextInt(5) < 2 + growth) {
        PendingRequest pending = drawRequest();
        expected.add(listFields(pending));
        queues[index] =
            requests.addLast(
                queues[index],
                pending.request,
                pending.request.getTradingDay(),
                pending.correlationId,
                pending.deadlineNs);
      } else {
        assertThat(listFields(requests.copyFirst(queues[index]))).isEqualTo(expected.remove());
        queues[index] = requests.removeFirst(queues[index]);
      }
      assertThat(InFlightRequests.getSize(queues[index])).isEqualTo(expected.size());
    }
  }

  private PendingRequest drawRequest() {
    PendingRequest pending = new PendingRequest(random.nextLong(), random.nextLong());
    pending
        .request
        .setFirm(random.nextInt())
        .setInstrumentId(random.nextInt())
        .setTradingDay(random.nextInt(1000))
        .setAttributes(random.nextInt(48))
        .setPostOnly(random.nextBoolean())
        .setOptions(random.nextInt(8))
        .setPrice(random.nextLong())
        .setQuantity(random.nextLong());
    drawId(pending.request.getClientOrderId());
    if (random.nextBoolean()) {
      drawId(pending.request.getOriginalClientOrderId());
    }
    pending.request.setTransactTimeUs(pending.correlationId % 3 == 0 ? pending.deadlineNs : 0);
    return pending;
  }

  private void drawId(ClientOrderId id) {
    id.setText("x".repeat(random.nextInt(2) * 21) + random.nextLong(1, Long.MAX_VALUE));
  }

  private static List<Object> listFields(PendingRequest pending) {
    OrderRequest request = pending.request;
    return List.of(
        pending.correlationId,
        pending.deadlineNs,
        request.toString(),
        request.getOptions(),
        request.getTradingDay());
  }
}
