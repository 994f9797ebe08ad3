package com.rivanne.verification.check;

import static com.rivanne.verification.check.RecordBuilder.SYMBOL;
import static com.rivanne.verification.check.RecordBuilder.createOrder;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.client.Request;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import com.rivanne.verification.event.Event;
import com.rivanne.verification.event.Restriction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted auctions, reductions and bands, each of which is right or has one anomaly. */
class AuctionCheckTest {
  private static final Request SELL = createOrder(1, Side.SELL, 10);
  private static final Request LATER_SELL = createOrder(2, Side.SELL, 10);
  private static final Request BUY = createOrder(3, Side.BUY, 14);
  private static final Restriction AUCTION =
      new Restriction(Reason.NOT_ALLOWED_IN_PHASE, SYMBOL, 0, 12 * Prices.UNITS_PER_WHOLE);

  private final RecordBuilder record = new RecordBuilder();

  @ParameterizedTest
  @CsvSource({"12, false", "10, true", "14, true"})
  void shouldRequireTheReferencePriceWithoutASurplus(int price, boolean violated) {
    collectOrders(SELL, BUY);
    record.liftRestriction(AUCTION, () -> record.reportAuctionFill(BUY, SELL, price, 1));
    assertThat(isViolated(Promise.MATCHING)).isEqualTo(violated);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRequireTimePriority(boolean violated) {
    collectOrders(SELL, LATER_SELL, BUY);
    record.liftRestriction(
        AUCTION, () -> record.reportAuctionFill(BUY, violated ? LATER_SELL : SELL, 10, 1));
    assertThat(isViolated(Promise.MATCHING)).isEqualTo(violated);
  }

  @ParameterizedTest
  @CsvSource({"11, FIRM_VALUE_LIMIT, false", "11, NONE, true", "12, FIRM_VALUE_LIMIT, true"})
  void shouldValueASellAtTheReferencePrice(int maxPrice, Reason reason, boolean violated) {
    long maxValue = maxPrice * Prices.UNITS_PER_WHOLE * SELL.quantity();
    record.changeRestriction(
        new Restriction(Reason.FIRM_VALUE_LIMIT, SYMBOL, SELL.firm(), maxValue), true);
    collectOrders();
    if (reason == Reason.NONE) {
      record.acceptOrder(SELL);
    } else {
      record.submitRequest(SELL, reason);
    }
    assertThat(isViolated(reason == Reason.NONE ? Promise.MATCHING : Promise.LINEARIZABILITY))
        .isEqualTo(violated);
  }

  @Test
  void shouldDetectAContinuousTradeDuringAnAuction() {
    collectOrders(SELL);
    record.tradeOrders(SELL, BUY, 1);
    assertThat(isViolated(Promise.MATCHING)).isTrue();
  }

  @Test
  void shouldDetectAnUncrossBeforeItsCommand() {
    collectOrders(SELL, BUY);
    record.reportAuctionFill(BUY, SELL, 12, 1);
    record.changeRestriction(AUCTION, false);
    assertThat(isViolated(Promise.MATCHING)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldRequireTheCancellationOfAnAtOpenOrder(boolean violated) {
    Request order = SELL.withTimeInForce(TimeInForce.AT_OPEN);
    collectOrders(order);
    record.liftRestriction(
        AUCTION,
        violated ? () -> {} : () -> record.reportCancellation(order, CancelCause.UNFILLED));
    assertThat(isViolated(Promise.LINEARIZABILITY)).isEqualTo(violated);
  }

  @Test
  void shouldDetectAnAtOpenOrderOutsideAnAuction() {
    record.acceptOrder(SELL.withTimeInForce(TimeInForce.AT_OPEN));
    assertThat(isViolated(Promise.MATCHING)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"4, true", "6, false"})
  void shouldPermitAHaltToRejectAnyReplaceButAReduction(long quantity, boolean violated) {
    record.acceptOrder(SELL);
    record.changeRestriction(new Restriction(Reason.INSTRUMENT_HALTED, SYMBOL, 0, 0), true);
    record.submitRequest(
        SELL.toReplace("smaller", SELL.price(), quantity), Reason.INSTRUMENT_HALTED);
    assertThat(isViolated(Promise.LINEARIZABILITY)).isEqualTo(violated);
  }

  @ParameterizedTest
  @CsvSource({"20, false", "10, true", "5, true"})
  void shouldPermitABandToCancelOnlyAnOrderPricedThroughIt(int bandPrice, boolean violated) {
    record.acceptOrder(SELL);
    record.changeRestriction(
        new Restriction(Reason.PRICE_BAND, SYMBOL, 0, bandPrice * Prices.UNITS_PER_WHOLE), true);
    record.reportCancellation(SELL, CancelCause.PRICE_BAND);
    assertThat(isViolated(Promise.CANCELLATIONS)).isEqualTo(violated);
  }

  private void collectOrders(Request... orders) {
    record.changeRestriction(AUCTION, true);
    List.of(orders).forEach(record::acceptOrder);
  }

  private boolean isViolated(Promise promise) {
    record.addEvent(Event.Finished::new);
    return Checker.checkRecord(record.events).findViolatedPromises().contains(promise);
  }
}
