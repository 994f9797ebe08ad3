package com.rivanne.simulation.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ClosingPricesTest {
  private static final List<Long> CLOSE_EPOCHS = List.of(10L, 20L, 30L);

  @Test
  void shouldKeepThePreviousCloseIfEveryTradeOfTheDayIsBusted() {
    ClosingPrices prices = new ClosingPrices(CLOSE_EPOCHS, List.of(), Set.of(2L, 3L), 100);
    prices.addFill(1, 100_200, false);
    prices.addFill(2, 100_100, false);
    prices.advanceToEpoch(10);
    assertThat(prices.getCandidates()).isEmpty();

    prices.advanceToEpoch(11);
    prices.addFill(3, 99_900, true);
    prices.advanceToEpoch(21);

    assertThat(prices.getCandidates()).containsExactly(100_200L);
  }

  @Test
  void shouldDropAClosingAuctionPriceAtTheNextCloseWithATrade() {
    ClosingPrices prices = new ClosingPrices(CLOSE_EPOCHS, List.of(), Set.of(), 100);
    prices.addFill(1, 100_200, true);
    prices.addFill(2, 100_100, false);
    prices.advanceToEpoch(11);
    assertThat(prices.getCandidates()).containsExactlyInAnyOrder(100_200L, 100_100L);

    prices.addFill(3, 99_900, false);
    prices.advanceToEpoch(21);

    assertThat(prices.getCandidates()).containsExactly(99_900L);
  }

  @Test
  void shouldScaleThePreviousCloseByTheChangesOfADayWithoutTrades() {
    List<InstrumentChange> changes =
        List.of(
            new InstrumentChange("split", 2, new Split(7, 1, 1)),
            new InstrumentChange("tick", 3, new TickChange(100)));
    ClosingPrices prices = new ClosingPrices(CLOSE_EPOCHS, changes, Set.of(), 1);
    prices.addFill(1, 100_000, false);
    prices.advanceToEpoch(21);
    assertThat(prices.getCandidates()).containsExactly(14_286L);

    prices.advanceToEpoch(31);

    assertThat(prices.getCandidates()).containsExactly(14_300L);
  }
}
