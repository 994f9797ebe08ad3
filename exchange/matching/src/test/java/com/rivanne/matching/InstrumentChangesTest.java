package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.ChangeCommand.BookSplit;
import com.rivanne.cluster.control.ChangeCommand.BookSplit.Transfer;
import com.rivanne.cluster.control.ChangeCommand.SubmitChange;
import com.rivanne.cluster.control.ChangeCommand.WithdrawChange;
import com.rivanne.cluster.control.ChangeRecord;
import com.rivanne.cluster.control.ChangeRecord.State;
import com.rivanne.cluster.control.InstrumentChange;
import com.rivanne.cluster.control.InstrumentChange.Delisting;
import com.rivanne.cluster.control.InstrumentChange.Split;
import com.rivanne.cluster.control.InstrumentChange.TickChange;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.control.ShardChanges;
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TradingPhase;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstrumentChangesTest {
  private static final List<Integer> IDS = List.of(0);
  private static final Split THREE_FOR_TWO = new Split(3, 2, 5);
  private static final List<Transfer> TRANSFERS = List.of(new Transfer(1, 2), new Transfer(2, -2));

  private TestShard shard = new TestShard();
  private int orderCount;

  @Test
  void shouldChangeTheTickAtTheCloseAndRoundTheReferences() {
    addTrade(1_025);
    shard.applyCommand(new SetBand(IDS, new PriceBand(1_024, 5_000, false)));
    submitChange("t", 2, new TickChange(50));
    assertThat(submitBuy(1_001)).isEqualTo(Reason.NONE);

    shard.restartFromSnapshot();
    shard.closeDay(1, 1);
    shard.restartFromSnapshot();

    assertThat(submitBuy(1_001)).isEqualTo(Reason.PRICE_OFF_TICK);
    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(1_050);
    assertThat(getBandReference()).isEqualTo(1_000);
    assertThat(listClosingPrices(1)).containsExactly(1_025L);
    shard.closeDay(2, 1);
    assertThat(listClosingPrices(2)).containsExactly(1_050L);
    addTrade(1_100);
  }

  @Test
  void shouldCancelOnlyTheOrdersOfAnInstrumentThatChangesOnTheOpenDay() {
    submitBuy(7);
    shard.submitRequest(createBuy("other", 1, 10).setInstrumentId(2));
    shard.takeReports();

    submitChange("t", 1, new TickChange(5));
    assertThat(shard.takeReports())
        .map(ExecutionReport::getCancelCause)
        .containsExactly(CancelCause.INSTRUMENT_CHANGED);

    submitBuy(10);
    submitChange("t", 1, new TickChange(5));
    assertThat(shard.getState().getOrders().getOrderCount()).isEqualTo(2);
  }

  @Test
  void shouldChangeNoInstrumentIfOneHasTradedOrHasUsedTheId() {
    addTrade(10);
    shard.applyCommand(
        new SubmitChange(List.of(2, 0), new InstrumentChange("d", 1, new Delisting())));
    submitChange("s", 2, new Split(2, 1, TestShard.FIRM_COUNT + 1));
    assertThat(listStates()).isEmpty();

    submitChange("t", 2, new TickChange(5));
    shard.applyCommand(
        new SubmitChange(List.of(2, 0), new InstrumentChange("t", 2, new Delisting())));
    assertThat(listStates()).containsExactly(State.SCHEDULED);
  }

  @Test
  void shouldNotApplyOrReviveAWithdrawnChange() {
    submitChange("d", 2, new Delisting());
    shard.applyCommand(new WithdrawChange(IDS, "d"));
    submitChange("d", 2, new Delisting());
    shard.closeDay(1, 1);

    assertThat(listStates()).containsExactly(State.WITHDRAWN);
    assertThat(submitBuy(10)).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldWithdrawTheChangesThatFollowADelisting() {
    submitChange("later-day", 3, THREE_FOR_TWO);
    submitChange("before", 2, new TickChange(5));
    submitChange("d", 2, new Delisting());
    submitChange("after", 2, THREE_FOR_TWO);
    shard.closeDay(1, 1);

    assertThat(listStates())
        .containsExactly(State.WITHDRAWN, State.APPLIED, State.APPLIED, State.WITHDRAWN);
  }

  @Test
  void shouldKeepADelistedInstrumentOutOfTheSchedule() {
    shard.applyCommand(new RunScheduleStep(1, ScheduleAction.START_OPENING_AUCTION, 0));
    submitBuy(10);
    submitChange("d", 1, new Delisting());
    shard.applyCommand(new RunScheduleStep(2, ScheduleAction.START_OPENING_AUCTION, 0));
    shard.applyCommand(new RunScheduleStep(3, ScheduleAction.START_TRADING, 0));
    shard.applyCommand(new SetHalted(IDS, false));
    shard.advanceEpochs(3);
    shard.restartFromSnapshot();

    assertThat(shard.getState().getAuctions().hasUnfinishedStep()).isFalse();
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.DELISTED);
    assertThat(shard.getStatus(0).auction()).isNull();
    assertThat(submitBuy(10)).isEqualTo(Reason.INSTRUMENT_DELISTED);
  }

  @Test
  void shouldHaltForASplitAndBookItOnce() {
    addTrade(1_000);
    shard.applyCommand(new SetBand(IDS, new PriceBand(0, 1_000, true)));
    submitChange("s", 2, THREE_FOR_TWO);
    shard.closeDay(1, 1);
    shard.restartFromSnapshot();
    shard.applyCommand(new SetHalted(IDS, false));
    assertThat(submitBuy(1_000)).isEqualTo(Reason.INSTRUMENT_HALTED);

    var booking = new BookSplit(getDueSplit(), TRANSFERS);
    shard.applyCommand(booking);
    shard.restartFromSnapshot();
    shard.applyCommand(booking);

    assertThat(shard.getState().getEpochs().getFillCount()).isEqualTo(1 + TRANSFERS.size());
    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(667);
    assertThat(getBandReference()).isEqualTo(667);
    assertThat(submitBuy(1_000)).isEqualTo(Reason.PRICE_BAND);
    addTrade(670);
  }

  @Test
  void shouldBaseASecondSplitOnTheEpochOfTheFirst() {
    submitChange("first", 2, THREE_FOR_TWO);
    submitChange("second", 2, THREE_FOR_TWO);
    shard.closeDay(1, 1);
    ChangeRecord waiting = describeChanges().records().getLast();
    shard.advanceEpochs(2);

    shard.applyCommand(new BookSplit(waiting, TRANSFERS));
    shard.applyCommand(new BookSplit(getDueSplit(), TRANSFERS));
    shard.applyCommand(new BookSplit(waiting, TRANSFERS));

    assertThat(listStates()).containsExactly(State.APPLIED, State.ADJUSTING);
    assertThat(getDueSplit().epoch()).isEqualTo(shard.getState().getEpochs().getOpenEpoch());
    assertThat(submitBuy(10)).isEqualTo(Reason.INSTRUMENT_HALTED);
  }

  @Test
  void shouldLeaveThePricesAndAHaltAfterAFailedSplit() {
    addTrade(1_000);
    submitChange("s", 2, THREE_FOR_TWO);
    shard.closeDay(1, 1);

    shard.applyCommand(new BookSplit(getDueSplit(), null));

    assertThat(listStates()).containsExactly(State.FAILED);
    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(1_000);
    assertThat(submitBuy(1_000)).isEqualTo(Reason.INSTRUMENT_HALTED);
    shard.applyCommand(new SetHalted(IDS, false));
    assertThat(submitBuy(1_000)).isEqualTo(Reason.NONE);
  }

  @ParameterizedTest
  @CsvSource({"6, 24900", "5, 20000"})
  void shouldRoundToANewTickOnlyAfterAnEarlierSplit(int clusterVersion, long expectedPrice) {
    shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    addTrade(249);
    shard.applyCommand(new SetBand(IDS, new PriceBand(249, 1_000, false)));
    submitChange("s", 2, new Split(1, 100, 5));
    submitChange("t", 2, new TickChange(100));
    shard.closeDay(1, 1);
    shard.restartFromSnapshot();
    shard.applyCommand(new WithdrawChange(IDS, "t"));
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));

    shard.applyCommand(new BookSplit(getDueSplit(), TRANSFERS));

    assertThat(listStates()).containsExactly(State.APPLIED, State.APPLIED);
    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(expectedPrice);
    assertThat(getBandReference()).isEqualTo(expectedPrice);
    assertThat(submitBuy(expectedPrice)).isEqualTo(Reason.NONE);
  }

  @Test
  void shouldCompleteASplitBeforeALaterDelisting() {
    submitChange("s", 2, THREE_FOR_TWO);
    submitChange("d", 2, new Delisting());
    submitChange("t", 2, new TickChange(5));
    submitChange("later-day", 3, new TickChange(5));
    shard.closeDay(1, 1);
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.HALTED);

    shard.applyCommand(new BookSplit(getDueSplit(), null));

    assertThat(listStates())
        .containsExactly(State.FAILED, State.APPLIED, State.WITHDRAWN, State.WITHDRAWN);
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.DELISTED);
  }

  /** The splits are booked at random times, also after later days have closed. */
  @Test
  void shouldApplyRandomChangesByDayAndThenByCommand() {
    SplittableRandom random = new SplittableRandom(1);
    for (int runIndex = 0; runIndex < 200; runIndex++) {
      shard = new TestShard();
      long price = random.nextLong(1_000, 100_000);
      addTrade(price);
      List<InstrumentChange> changes = new ArrayList<>();
      for (int index = 0; index < 5; index++) {
        InstrumentChange.Terms terms =
            random.nextBoolean()
                ? new TickChange(random.nextLong(1, 500))
                : new Split(random.nextInt(1, 4), random.nextInt(4, 8), 5);
        changes.add(new InstrumentChange("c" + index, random.nextInt(2, 4), terms));
        shard.applyCommand(new SubmitChange(IDS, changes.getLast()));
      }
      shard.closeDay(1, 1);
      bookSplits(random.nextInt(3));
      shard.closeDay(2, 1);
      shard.restartFromSnapshot();
      bookSplits(changes.size());

      assertThat(listStates()).containsOnly(State.APPLIED);
      assertThat(shard.getStatus(0).referencePrice())
          .as("%s from %d", changes, price)
          .isEqualTo(computePriceAfterChanges(price, changes));
    }
  }

  private static long computePriceAfterChanges(long startPrice, List<InstrumentChange> changes) {
    long price = startPrice;
    long tickSize = 1;
    for (InstrumentChange change :
        changes.stream().sorted(Comparator.comparingInt(InstrumentChange::day)).toList()) {
      tickSize = change.terms() instanceof TickChange tick ? tick.tickSize() : tickSize;
      double tickCount =
          change.terms() instanceof Split split
              ? (double) (price * split.oldShares()) / (split.newShares() * tickSize)
              : (double) price / tickSize;
      price = Math.round(tickCount) * tickSize;
    }
    return price;
  }

  private void bookSplits(int maxCount) {
    InstrumentChanges changes = shard.getState().getCommands().getChanges();
    for (int index = 0; index < maxCount && !changes.getDueSplits().isEmpty(); index++) {
      shard.applyCommand(new BookSplit(getDueSplit(), TRANSFERS));
    }
  }

  private void submitChange(String id, int day, InstrumentChange.Terms terms) {
    shard.applyCommand(new SubmitChange(IDS, new InstrumentChange(id, day, terms)));
  }

  private ShardChanges describeChanges() {
    return shard.getState().getCommands().getChanges().describeChanges();
  }

  private List<State> listStates() {
    return describeChanges().records().stream().map(ChangeRecord::state).toList();
  }

  private ChangeRecord getDueSplit() {
    return shard.getState().getCommands().getChanges().getDueSplits().getFirst();
  }

  private long getBandReference() {
    return shard
        .getState()
        .getCommands()
        .describeState()
        .bands()
        .getFirst()
        .band()
        .referencePrice();
  }

  private List<Long> listClosingPrices(int day) {
    return shard.getState().getAuctions().getClosingPrices().listCloses(day).stream()
        .map(close -> close.close().price())
        .toList();
  }

  private Reason submitBuy(long price) {
    return shard.submitRequest(createBuy("b" + ++orderCount, 1, price)).reason();
  }

  private void addTrade(long price) {
    long earlierCount = shard.getState().findBook(0).getFillCount();
    shard.submitRequest(createSell("s" + ++orderCount, 1, price).setFirm(2));
    submitBuy(price);
    assertThat(shard.getState().findBook(0).getFillCount()).isEqualTo(earlierCount + 1);
  }
}
