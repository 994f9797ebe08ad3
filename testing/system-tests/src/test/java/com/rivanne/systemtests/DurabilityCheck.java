package com.rivanne.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.OrderState;
import com.rivanne.client.Result;
import com.rivanne.client.RivanneClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** P1: sends orders to all shards throughout a test, and afterwards queries and repeats each. */
final class DurabilityCheck {
  private static final int SEND_INTERVAL_MS = 10;

  private final RivanneClient client;
  private final List<CompletableFuture<Result>> results = new ArrayList<>();
  private final ScheduledExecutorService sender = Executors.newSingleThreadScheduledExecutor();

  /** {@code client} must retry until each result is final. */
  DurabilityCheck(RivanneClient client) {
    this.client = client;
    var _ =
        sender.scheduleWithFixedDelay(this::sendOrder, 0, SEND_INTERVAL_MS, TimeUnit.MILLISECONDS);
  }

  void stopSending() {
    sender.close();
  }

  void stopAndVerify() {
    stopSending();
    assertThat(results).isNotEmpty();
    for (int start = 0; start < results.size(); start += ClusterFixture.SHARD_COUNT) {
      results.stream()
          .skip(start)
          .limit(ClusterFixture.SHARD_COUNT)
          .map(result -> verifyOrder(result.join()))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void sendOrder() {
    int shard = results.size() % ClusterFixture.SHARD_COUNT;
    results.add(client.submitRequest(ProbeOrders.createOrder(shard)));
  }

  /** Queries first, because a repeat would create a lost order again. */
  private CompletableFuture<Void> verifyOrder(Result result) {
    assertThat(result.isAccepted()).as(result::toString).isTrue();
    return client
        .queryOrders(ProbeOrders.createQuery(result.request()))
        .thenAccept(
            matches ->
                assertThat(matches)
                    .as(result::toString)
                    .map(OrderState::orderId)
                    .containsExactly(result.orderId()))
        .thenCompose(_ -> client.submitRequest(result.request()))
        .thenAccept(repeated -> assertThat(repeated).isEqualTo(result));
  }
}
