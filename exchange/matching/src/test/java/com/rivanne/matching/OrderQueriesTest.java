package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createMarketBuy;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.Listing;
import com.rivanne.cluster.control.ShardCommand.ExtendListing;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderIds;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes an order while a query for its order ID waits for the history. */
class OrderQueriesTest {
  private final TestShard shard = new TestShard();
  private final long orderId = shard.submitRequest(createBuy("1", 10, 100)).orderId();

  @Test
  void shouldFollowReplacesDuringTheSearch() {
    CompletableFuture<List<Match>> first = queryBefore(createReplace("1", createBuy("2", 10, 101)));
    CompletableFuture<List<Match>> second =
        queryBefore(createReplace("2", createBuy("3", 9, 101)), createSell("4", 4, 101));

    assertAnswer(first, OrderStatus.LIVE, 4);
    assertAnswer(second, OrderStatus.LIVE, 4);
  }

  @Test
  void shouldReportACancelDuringTheSearch() {
    assertAnswer(
        queryBefore(createSell("2", 4, 100), createCancel("3", "1")), OrderStatus.CANCELLED, 4);
  }

  @Test
  void shouldReportTheReplacedQuantityOfAnOrderFilledDuringTheSearch() {
    assertAnswer(
        queryBefore(createReplace("1", createBuy("2", 7, 100)), createSell("3", 20, 100)),
        OrderStatus.FILLED,
        7);
  }

  @Test
  void shouldMatchAnOrderIdOnlyOnItsInstrument() {
    assertThat(shard.answerQuery(new Query(1, 1, 0, orderId, new ClientOrderId()))).hasSize(1);
    assertThat(shard.answerQuery(new Query(1, 1, 2, orderId, new ClientOrderId()))).isEmpty();
  }

  @Test
  void shouldYieldTheLoopWhileItSearchesManyInstruments() {
    List<InstrumentConfig> instruments =
        IntStream.range(3, 603)
            .mapToObj(id -> new InstrumentConfig(id, "S" + id, 1, TestShard.SHARD))
            .toList();
    shard.applyCommand(new ExtendListing(new Listing(TestShard.FIRM_COUNT, instruments), true));
    List<Long> orderIds = new ArrayList<>();
    for (InstrumentConfig instrument : instruments) {
      OrderRequest order = createMarketBuy("shared", 1).setInstrumentId(instrument.id());
      orderIds.add(shard.submitRequest(order).orderId());
    }
    CompletableFuture<List<Match>> answer = new CompletableFuture<>();
    Query query = new Query(1, 1, Query.ANY_INSTRUMENT, OrderIds.NONE, ClientOrderId.of("shared"));
    int earlierTaskCount = shard.getQueryTaskCount();

    shard.getState().getQueries().answerQuery(query, (_, matches) -> answer.complete(matches));

    assertThat(shard.getQueryTaskCount() - earlierTaskCount).isLessThanOrEqualTo(64);
    assertThat(shard.awaitResult(answer)).map(Match::orderId).isEqualTo(orderIds);
  }

  private CompletableFuture<List<Match>> queryBefore(OrderRequest... requests) {
    CompletableFuture<List<Match>> answer = new CompletableFuture<>();
    Query query = new Query(1, 1, Query.ANY_INSTRUMENT, orderId, new ClientOrderId());
    shard.getState().getQueries().answerQuery(query, (_, matches) -> answer.complete(matches));
    shard.submitRequests(List.of(requests));
    assertThat(answer).isNotDone();
    return answer;
  }

  private void assertAnswer(
      CompletableFuture<List<Match>> answer, OrderStatus status, long filledQuantity) {
    assertThat(shard.awaitResult(answer))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("terms")
        .containsExactly(new Match(0, orderId, status, Reason.NONE, filledQuantity, 1));
  }
}
