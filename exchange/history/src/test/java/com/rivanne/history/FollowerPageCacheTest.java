package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.history.Verdict.OwnUse;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A follower reads no block for a retry, but must do so as soon as it leads. */
class FollowerPageCacheTest {
  // Their blocks exceed the tail of a file that always stays cached.
  private static final int ORDER_COUNT = 400_000;
  private static final int ORDERS_PER_RETRY = 4000;

  private final TestReplica follower = new TestReplica(HistoryConfig.DEFAULT, 1);

  @Test
  void shouldKeepTheBlocksWhileItsLeaderAnswersOldRetries() {
    assertThat(countEvictions(_ -> 1)).isZero();
  }

  @Test
  void shouldEvictTheBlocksWhileRetriesNeedNoFile() {
    assertThat(countEvictions(lastSequence -> lastSequence - 10_000)).isPositive();
  }

  /** {@code retriedSequence} maps the last sequence to that of the order that a retry repeats. */
  private int countEvictions(LongUnaryOperator retriedSequence) {
    int earlierCount = follower.disk.getEvictionCount();
    SplittableRandom random = new SplittableRandom(1);
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    for (int number = 1; number <= ORDER_COUNT; number++) {
      order
          .getClientOrderId()
          .setText(
              Long.toUnsignedString(random.nextLong(), 36)
                  + "_"
                  + Long.toUnsignedString(random.nextLong(), 36)
                  + Integer.toUnsignedString(random.nextInt(), 36));
      follower.history.getRecorder().beginOrder(order);
      follower.history.getRecorder().finishOrder(false);
      if (number % ORDERS_PER_RETRY == 0) {
        applyRepeat(
            order, Math.max(1, retriedSequence.applyAsLong(follower.history.getLastSequence())));
        follower.runAllTasks();
      }
    }
    return follower.disk.getEvictionCount() - earlierCount;
  }

  private void applyRepeat(OrderRequest retry, long orderSequence) {
    Verdict verdict = new Verdict();
    verdict.setOwnUse(OwnUse.REPEAT);
    verdict.resultValue = OrderIds.createOrderId(TestReplica.SHARD, orderSequence);
    VerdictBuffer verdicts = new VerdictBuffer(follower.history.getDays());
    verdicts.addVerdict(verdict);
    ByteWriter entry = new ByteWriter();
    verdicts.drainVerdicts(entry);
    ByteReader reader = new ByteReader(entry.toByteArray());
    reader.readVarInt();

    RequestIndex requests = follower.history.getRequests();
    requests.startVerdicts(reader);
    assertThat(requests.findResult(retry)).isEqualTo(Lookup.FOUND);
    assertThat(requests.getFoundOrderId()).isEqualTo(verdict.resultValue);
    requests.finishRequest(retry);
    requests.finishEntry();
  }
}
