package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.protocol.Action;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.MatchedTrade;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.wire.OrderDetails;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuctionFillTest {
  private static final int INSTRUMENT = 7;
  private static final int SELLER_COUNT = 60;
  private static final long AUCTION_PRICE = 95;

  private TestReplica replica = new TestReplica(HistoryConfig.SMALL, 1);
  private final CollectingSink liveSink = new CollectingSink(0, Integer.MAX_VALUE);
  private final long[] sellerIds = new long[SELLER_COUNT];
  private long buyerId;

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void shouldReadTheSameReportsAndFillsAfterARestore(int firstClusterVersion) {
    replica = new TestReplica(HistoryConfig.SMALL, 1, firstClusterVersion);
    replica.history.setLiveSink(liveSink);
    acceptOrder(9, "first", Side.BUY, 1, 1);
    replica.history.enableVersion2();
    replica.history.enableVersion5();
    replica.history.getRecorder().finishLegacyBlock();
    long earlyBuyerId = acceptOrder(8, "early-buy", Side.BUY, 100, 1);
    long earlySellerId = acceptOrder(8, "early-sell", Side.SELL, 90, 1);
    MatchedTrade trade = new MatchedTrade().setTerms(INSTRUMENT, 1, AUCTION_PRICE, 1);
    trade
        .getBuyer()
        .setOrder(8, earlyBuyerId, 0)
        .getClientOrderId()
        .copyFrom(ClientOrderId.of("early-buy"));
    trade
        .getSeller()
        .setOrder(8, earlySellerId, 0)
        .getClientOrderId()
        .copyFrom(ClientOrderId.of("early-sell"));
    replica.history.getRecorder().appendAuctionTrade(trade);
    recordAuction();
    replica.saveSnapshot();
    replica.losePower();

    CollectingSink page = new CollectingSink(0, Integer.MAX_VALUE);
    for (long[] sequence = {0}; sequence[0] < replica.history.getLastSequence(); ) {
      sequence[0] =
          replica.<Long>awaitCallback(
              callback ->
                  replica.history.getReader().readReports(sequence[0], page, callback::accept));
    }

    assertThat(page.reports()).isEqualTo(liveSink.reports());
    assertThat(page.reports())
        .filteredOn(report -> report.contains("aggressor=false auctionFill=true"))
        .hasSize(2 * (SELLER_COUNT + 1));
    assertThat(readFills())
        .hasSize(SELLER_COUNT + 1)
        .startsWith("1 95 1 null 8 early-buy 8 early-sell", "2 95 2 null 1 buy 2 sell-0");
  }

  @Test
  void shouldValueBothOrdersAtTheAuctionPrice() {
    long firstFillSequence = recordAuction();
    long lastFillSequence = firstFillSequence + 2 * (SELLER_COUNT - 1);

    assertThat(describeTotals(buyerId, Long.MAX_VALUE)).isEqualTo("120 for 11400");
    assertThat(describeTotals(buyerId, lastFillSequence)).isEqualTo("118 for 11210");
    assertThat(describeTotals(sellerIds[0], firstFillSequence + 1)).isEqualTo("0 for 0");
    assertThat(describeTotals(sellerIds[0], firstFillSequence + 2)).isEqualTo("2 for 190");
    assertThat(describeTotals(sellerIds[SELLER_COUNT - 1], Long.MAX_VALUE)).isEqualTo("2 for 190");
  }

  @Test
  void shouldValueOtherPassiveFillsAtTheLimitPrice() {
    recordAuction();
    OrderRequest replace = createOrder(1, "replace", Side.BUY, 101, 1000).setAction(Action.REPLACE);
    replace.getOriginalClientOrderId().copyFrom(ClientOrderId.of("buy"));

    replica.history.getRecorder().beginReplace(replace, buyerId, Side.BUY, 130);
    replica.history.getRecorder().finishOrder(true);

    assertThat(describeTotals(buyerId, Long.MAX_VALUE)).isEqualTo("130 for 12400");
  }

  @Test
  void shouldFindOrdersAndRequestsAroundAuctionFills() {
    recordAuction();
    long laterId = acceptOrder(3, "later", Side.SELL, 97, 5);
    replica.saveSnapshot();
    replica.losePower();
    HistoryReader reader = replica.history.getReader();
    RequestIndex requests = replica.history.getRequests();

    EndedOrder buyer = replica.awaitCallback(callback -> reader.queryEndedOrder(buyerId, callback));
    Lookup lookup =
        replica.awaitLookup(() -> requests.findResult(createOrder(3, "later", Side.SELL, 97, 5)));

    assertThat(List.of(buyer.price(), buyer.quantity())).containsExactly(100L, 1000L);
    assertThat(lookup).isEqualTo(Lookup.FOUND);
    assertThat(requests.getFoundReason()).isEqualTo(Reason.NONE);
    assertThat(requests.getFoundOrderId()).isEqualTo(laterId);
  }

  /** One buyer of 1,000 at 100 takes 2 from each seller. Returns the first fill's sequence. */
  private long recordAuction() {
    buyerId = acceptOrder(1, "buy", Side.BUY, 100, 1000);
    for (int index = 0; index < SELLER_COUNT; index++) {
      sellerIds[index] = acceptOrder(2, "sell-" + index, Side.SELL, 30 + index, 2);
    }
    long firstSequence = replica.history.getLastSequence() + 1;
    MatchedTrade trade = new MatchedTrade();
    for (int index = 0; index < SELLER_COUNT; index++) {
      trade.setTerms(INSTRUMENT, replica.history.getFillCount() + 1, AUCTION_PRICE, 2);
      trade
          .getBuyer()
          .setOrder(1, buyerId, 998 - 2L * index)
          .getClientOrderId()
          .copyFrom(ClientOrderId.of("buy"));
      trade
          .getSeller()
          .setOrder(2, sellerIds[index], 0)
          .getClientOrderId()
          .copyFrom(ClientOrderId.of("sell-" + index));
      replica.history.getRecorder().appendAuctionTrade(trade);
      replica.runAllTasks();
    }
    return firstSequence;
  }

  private long acceptOrder(int firm, String id, Side side, long price, long quantity) {
    EventRecorder recorder = replica.history.getRecorder();
    long orderId = recorder.beginOrder(createOrder(firm, id, side, price, quantity));
    recorder.finishOrder(true);
    replica.runAllTasks();
    return orderId;
  }

  private static OrderRequest createOrder(
      int firm, String id, Side side, long price, long quantity) {
    OrderRequest order = new OrderRequest().setFirm(firm).setInstrumentId(INSTRUMENT).setSide(side);
    order.getClientOrderId().copyFrom(ClientOrderId.of(id));
    return order.setPrice(price).setQuantity(quantity);
  }

  private String describeTotals(long orderId, long beforeSequence) {
    OrderDetails details =
        replica.awaitCallback(
            callback ->
                replica.history.getReader().queryOrderDetails(orderId, beforeSequence, callback));
    return details.filledQuantity() + " for " + details.filledValue();
  }

  private List<String> readFills() {
    List<String> fills = new ArrayList<>();
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, true);
    long headSequence = replica.history.getLastSequence();
    for (long sequence = 0; sequence < headSequence; ) {
      var request = new FillsRequest(TestReplica.SHARD, sequence, headSequence, selection, 4096);
      FillsPage page =
          replica.awaitCallback(
              callback -> replica.history.getReader().readFills(request, callback));
      FillCodec codec = new FillCodec(true);
      Fill fill = new Fill();
      for (ByteReader rows = new ByteReader(page.rows()); rows.hasRemaining(); ) {
        codec.readFill(rows, fill);
        fills.add(
            "%d %d %d %s %d %s %d %s"
                .formatted(
                    fill.getFillSequence(),
                    fill.getPrice(),
                    fill.getQuantity(),
                    fill.getAggressorSide(),
                    fill.getFirm(Side.BUY),
                    fill.getClientOrderId(Side.BUY),
                    fill.getFirm(Side.SELL),
                    fill.getClientOrderId(Side.SELL)));
      }
      sequence = page.throughSequence();
    }
    return fills;
  }
}
