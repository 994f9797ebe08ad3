package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.wire.OrderDetails;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryReaderTest {
  private final TestReplica replica = new TestReplica(HistoryConfig.SMALL, 1);
  private final ShardHistory history = replica.history;

  @Test
  void shouldNotSkipReportsOfADayThatIsArchivedDuringTheScan() {
    acceptOrders(1, 500);
    history.getDays().endDay(1, 1);
    acceptOrders(501, 501);
    CollectingSink page = new CollectingSink(0, Integer.MAX_VALUE);

    long throughSequence =
        replica.<Long>awaitCallback(
            callback -> {
              history.getReader().readReports(0, page, callback::accept);
              history.getDays().archiveThrough(1);
            });

    assertThat(page.reports().size()).isEqualTo(throughSequence);
  }

  @Test
  void shouldReadReportsThroughTheHeadOfAnIdleShardAfterAnArchive() {
    archiveDayWithThreeOrders();

    long throughSequence =
        replica.<Long>awaitCallback(
            callback ->
                history.getReader().readReports(3, new CollectingSink(0, 1), callback::accept));

    assertThat(throughSequence).isEqualTo(history.getLastSequence());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldReadFillsThroughThePaddingOfAnArchivedDay(int laterOrderCount) {
    archiveDayWithThreeOrders();
    long headSequence = history.getLastSequence();
    acceptOrders(4, 3 + laterOrderCount);
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, false);
    var request = new FillsRequest(TestReplica.SHARD, 3, headSequence, selection, 4096);

    FillsPage page =
        replica.awaitCallback(callback -> history.getReader().readFills(request, callback));

    assertThat(page.throughSequence()).isEqualTo(headSequence);
  }

  @Test
  void shouldDecodeNoBlockOfAQueryOnTheLoop() {
    acceptOrders(2, 2);
    acceptOrders(1, 1);
    List<DecidedRequest> answers = new ArrayList<>();

    history.getReader().queryRequest(1, 0, ClientOrderId.of(1), 1, answers::add);

    assertThat(answers).isEmpty();
    replica.runAllTasks();
    assertThat(answers).hasSize(1).doesNotContainNull();
  }

  @Test
  void shouldAnswerOtherQueriesDuringTheSearchOfALongReplaceChain() {
    long orderId = replaceOrderInEachBlock(100);
    List<OrderDetails> totals = new ArrayList<>();
    List<Integer> totalCounts = new ArrayList<>();

    history.getReader().queryOrderDetails(orderId, Long.MAX_VALUE, totals::add);
    history
        .getReader()
        .queryRequest(1, 0, ClientOrderId.of(50), 1, _ -> totalCounts.add(totals.size()));
    replica.runAllTasks();

    assertThat(totalCounts).as("totals that were found before the other query").containsExactly(0);
    assertThat(totals.getFirst().filledQuantity()).isEqualTo(100);
    assertThat(totals.getFirst().filledValue()).isEqualTo(100 * 101 / 2);
  }

  @Test
  void shouldEndTheSearchOfAReplaceChainThatIsArchivedMeanwhile() {
    long orderId = replaceOrderInEachBlock(100);
    history.getDays().endDay(1, 1);
    List<OrderDetails> totals = new ArrayList<>();

    history.getReader().queryOrderDetails(orderId, Long.MAX_VALUE, totals::add);
    history.getDays().archiveThrough(1);
    replica.runAllTasks();

    assertThat(totals).hasSize(1);
    assertThat(replica.corruptFileNames).isEmpty();
  }

  /** The order trades 1 at each price from 1 to {@code replaceCount}. Returns its ID. */
  private long replaceOrderInEachBlock(int replaceCount) {
    OrderRequest order = new OrderRequest().setFirm(2).setPrice(1).setQuantity(1000);
    order.getClientOrderId().setNumber(1);
    long orderId = history.getRecorder().beginOrder(order);
    history.getRecorder().finishOrder(true);
    for (int index = 1; index <= replaceCount; index++) {
      acceptOrders(16L * index, 16L * index + 15);
      order.setAction(Action.REPLACE).setPrice(index + 1);
      order.getOriginalClientOrderId().setNumber(index);
      order.getClientOrderId().setNumber(index + 1);
      history.getRecorder().beginReplace(order, orderId, order.getSide(), index);
      history.getRecorder().finishOrder(true);
    }
    return orderId;
  }

  private void archiveDayWithThreeOrders() {
    acceptOrders(1, 3);
    history.getDays().endDay(1, 1);
    history.getDays().archiveThrough(1);
  }

  private void acceptOrders(long firstId, long lastId) {
    for (long id = firstId; id <= lastId; id++) {
      OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
      order.getClientOrderId().setNumber(id);
      history.getRecorder().beginOrder(order);
      history.getRecorder().finishOrder(true);
      replica.runAllTasks();
    }
  }
}
