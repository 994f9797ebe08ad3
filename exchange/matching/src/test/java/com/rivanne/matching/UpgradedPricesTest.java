package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.ClosingPriceSource.LAST_TRADE;
import static com.rivanne.protocol.ClosingPriceSource.PREVIOUS_CLOSE;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeCommand.SubmitChange;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.control.InstrumentClose;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.ClosingPrice;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The prices of shards that have traded before cluster version 5. */
class UpgradedPricesTest {
  private static final int EARLY = 0;
  private static final int LATE = 2;

  private TestShard shard = createShard(ClusterVersions.V1);
  private int orderCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldCloseWithATradeOfVersion1(boolean closesUnderVersion5) {
    addTrade(EARLY, 200);
    raiseVersion(closesUnderVersion5 ? ClusterVersions.V5 : ClusterVersions.V6);
    addTrade(LATE, 300);
    closeDay();
    closeDay();
    raiseVersion(ClusterVersions.V6);
    shard.restartFromSnapshot();

    assertThat(listCloses(1))
        .containsExactly(new ClosingPrice(200, LAST_TRADE), new ClosingPrice(300, LAST_TRADE));
    assertThat(listCloses(2))
        .containsExactly(
            new ClosingPrice(200, PREVIOUS_CLOSE), new ClosingPrice(300, PREVIOUS_CLOSE));
    assertThat(shard.getStatus(EARLY).referencePrice()).isEqualTo(200);
  }

  @Test
  void shouldAcceptAChangeOfAnInstrumentThatHasTradedOnlyOnAnArchivedDay() {
    shard = createShard(ClusterVersions.V4);
    addTrade(EARLY, 203);
    closeDay();
    shard.setDays(1, 1);
    shard.advanceEpochs(1);
    raiseVersion(ClusterVersions.V6);

    submitChange(2, new TickChange(10));
    closeDay();

    assertThat(listCloses(2)).containsExactly(new ClosingPrice(200, PREVIOUS_CLOSE));
  }

  @Test
  void shouldApplyTheChangesThatVersion5HasMadeWithoutAPrice() {
    addTrade(EARLY, 206);
    raiseVersion(ClusterVersions.V5);
    submitChange(2, new Split(2, 1, 5));
    submitChange(3, new TickChange(10));
    closeDay();
    var changes = shard.getState().getCommands().getChanges();
    shard.applyCommand(new BookSplit(changes.getDueSplits().getFirst(), List.of()));
    closeDay();

    raiseVersion(ClusterVersions.V6);

    assertThat(listCloses(2)).containsExactly(new ClosingPrice(103, PREVIOUS_CLOSE));
    assertThat(shard.getStatus(EARLY).referencePrice()).isEqualTo(100);
  }

  @Test
  void shouldReadNoHistoryOfAShardThatStartedUnderVersion5() {
    shard = createShard(ClusterVersions.V5);
    addTrade(EARLY, 200);
    int suspensionCount = shard.getSuspensionCount();

    raiseVersion(ClusterVersions.V6);

    assertThat(shard.getSuspensionCount()).isEqualTo(suspensionCount);
  }

  /** The expected prices are those of a shard that has run the same steps under version 6. */
  @Test
  void shouldAgreeWithAShardThatNeededNoUpgrade() {
    for (int seed = 0; seed < 400; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int firstVersion = random.nextBoolean() ? ClusterVersions.V1 : ClusterVersions.V4;
      int legacyStepCount = random.nextInt(8);
      int version5StepCount = random.nextInt(-3, 8);
      List<List<Object>> descriptions = new ArrayList<>();
      for (int version : List.of(firstVersion, ClusterVersions.V6)) {
        SplittableRandom steps = new SplittableRandom(seed);
        shard = createShard(version);
        runSteps(steps, legacyStepCount, /* allowsBusts= */ false);
        int upgradeDay = getOpenDay();
        if (version5StepCount >= 0) {
          raiseVersion(ClusterVersions.V5);
          runSteps(steps, version5StepCount, /* allowsBusts= */ true);
        }
        raiseVersion(ClusterVersions.V6);
        List<Object> description = new ArrayList<>(describePrices(upgradeDay));
        runSteps(steps, 3, /* allowsBusts= */ true);
        closeDay();
        description.addAll(describePrices(upgradeDay));
        descriptions.add(description);
      }
      assertThat(descriptions.getFirst()).as("seed %d", seed).isEqualTo(descriptions.getLast());
    }
  }

  private void runSteps(SplittableRandom random, int stepCount, boolean allowsBusts) {
    for (int index = 0; index < stepCount; index++) {
      int instrumentId = random.nextBoolean() ? EARLY : LATE;
      switch (random.nextInt(allowsBusts ? 8 : 6)) {
        case 0, 1 -> closeDay();
        case 2 -> shard.restartFromSnapshot();
        case 3, 4 -> addTrade(instrumentId, 5 * random.nextLong(1, 1_000));
        case 5 -> random.longs(20, 1, 1_000).forEach(ticks -> addTrade(instrumentId, 5 * ticks));
        default -> bustTrade(instrumentId, random.nextInt(2));
      }
    }
  }

  private List<Object> describePrices(int firstDay) {
    List<Object> description = new ArrayList<>();
    for (int day = firstDay; day < getOpenDay(); day++) {
      description.add(shard.getState().getAuctions().getClosingPrices().listCloses(day));
    }
    for (int instrumentId : List.of(EARLY, LATE)) {
      description.add(shard.getStatus(instrumentId).referencePrice());
      description.add(shard.getStatus(instrumentId).staticReferencePrice());
    }
    description.add(shard.getState().getCommands().getChanges().describeChanges());
    return description;
  }

  private void bustTrade(int instrumentId, int laterFillCount) {
    long sequence = shard.getState().findBook(instrumentId).getFillCount() - laterFillCount;
    var command = new BustTrade(instrumentId, Math.max(1, sequence), "test", ++orderCount);
    shard.advanceEpochs(1);
    TradeBuster buster = shard.getState().getBuster();
    if (buster.findOutcome(command) == null) {
      var search = new CompletableFuture<BustedFill>();
      buster.findFill(command, search::complete);
      BustedFill fill = shard.awaitResult(search);
      if (fill != null) {
        shard.applyEntry(ShardEntries.encodeBust(command, fill));
      }
    }
  }

  private static TestShard createShard(int clusterVersion) {
    return new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
  }

  private void raiseVersion(int clusterVersion) {
    shard.applyEntry(ShardEntries.encodeRaiseVersion(clusterVersion));
  }

  private int getOpenDay() {
    return shard.getState().getDays().getOpenDay();
  }

  private void closeDay() {
    shard.closeDay(getOpenDay(), 1);
  }

  private void submitChange(int day, InstrumentChange.Terms terms) {
    shard.applyCommand(
        new SubmitChange(List.of(EARLY), new InstrumentChange("c" + day, day, terms)));
  }

  private List<ClosingPrice> listCloses(int day) {
    return shard.getState().getAuctions().getClosingPrices().listCloses(day).stream()
        .map(InstrumentClose::close)
        .toList();
  }

  private void addTrade(int instrumentId, long price) {
    long earlierCount = shard.getState().findBook(instrumentId).getFillCount();
    var sell = createSell("s" + ++orderCount, 1, price).setFirm(2);
    var buy = createBuy("b" + ++orderCount, 1, price);
    for (var order : List.of(sell, buy)) {
      shard.submitRequest(order.setInstrumentId(instrumentId).setTradingDay(getOpenDay()));
    }
    assertThat(shard.getState().findBook(instrumentId).getFillCount()).isEqualTo(earlierCount + 1);
  }
}
