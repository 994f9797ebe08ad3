package com.rivanne.load.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.ReferenceData;
import com.rivanne.protocol.Side;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The buyer and the seller are on different event loops. */
class UncrossCheckTest {
  private static final ReferenceData VENUE =
      new ReferenceData(1, List.of(new Instrument(0, "A", 1, 0)));

  private final Violations violations = new Violations();
  private final UncrossCheck buyer = new UncrossCheck(VENUE, violations);
  private final UncrossCheck seller = new UncrossCheck(VENUE, violations);
  private final OrderRequest buy = addOrder(buyer, Side.BUY, 108, 90);
  private final OrderRequest sell = addOrder(seller, Side.SELL, 102, 35);

  @Test
  void acceptsTheHighestVolumeAtTheLimitOfTheSurplus() {
    addTrade(108, 35, 7, 7);
    assertThat(listViolations()).isEmpty();
  }

  @Test
  void detectsAMissingUncross() {
    assertThat(listViolations()).containsExactly("the auction of A left a crossed book");
  }

  @Test
  void detectsTooLittleVolume() {
    addTrade(108, 34, 7, 7);
    assertThat(listViolations()).containsExactly("the auction of A left a crossed book");
  }

  @Test
  void detectsAPriceThatLeavesABetterLimit() {
    addTrade(105, 35, 7, 7);
    assertThat(listViolations())
        .containsExactly("the auction of A left a limit that is better than its price");
  }

  @Test
  void detectsAPriceThroughALimit() {
    addTrade(109, 35, 7, 7);
    assertThat(listViolations()).singleElement().asString().contains("traded through the limit");
  }

  @Test
  void detectsTwoEpochsOnOneLoop() {
    addTrade(108, 30, 7, 7);
    addTrade(108, 5, 8, 8);
    assertThat(listViolations()).containsOnly("the auction of A has more than one epoch or price");
  }

  @Test
  void detectsTwoEpochsAcrossLoops() {
    addTrade(108, 35, 7, 8);
    assertThat(listViolations()).containsOnly("the auction of A has more than one epoch or price");
  }

  private static OrderRequest addOrder(UncrossCheck check, Side side, long price, long quantity) {
    OrderRequest order = new OrderRequest().setSide(side).setPrice(price).setQuantity(quantity);
    check.addOrder(order);
    return order;
  }

  private void addTrade(long price, long quantity, long buyEpoch, long sellEpoch) {
    ExecutionReport fill = new ExecutionReport().setPrice(price).setQuantity(quantity);
    buyer.addFill(fill.setEpoch(buyEpoch), buy);
    seller.addFill(fill.setEpoch(sellEpoch), sell);
  }

  private List<String> listViolations() {
    UncrossCheck.reportViolations(
        List.of(buyer.listOutcomes(), seller.listOutcomes()), VENUE, violations);
    return violations.getMessages();
  }
}
