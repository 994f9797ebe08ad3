package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.ChangeCommand.BookSplit;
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
import com.rivanne.cluster.control.ShardCommand.SetBand;
import com.rivanne.cluster.schedule.ScheduleProgress;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.schedule.VenueState.Stage;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TradingPhase;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A shard that lacks the ledger's latest step, or awaits the reopening. */
class VenueClosureTest {
  private static final List<Integer> IDS = List.of(0);

  private TestShard shard = new TestShard();

  @Test
  void shouldTakeAStepOnlyFromAnAnnouncementAfterTheConfirmation() {
    ScheduleProgress close = createStep(1, ScheduleAction.CLOSE, 1);
    announceState(VenueState.DATA_LOSS);
    shard.restartFromSnapshot();

    // The first is a delayed cut from before the closure.
    announceState(new VenueState(0, Stage.OPEN, close));
    announceState(new VenueState(1, Stage.CLOSED, close));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.TRADING);

    announceState(new VenueState(1, Stage.CONFIRMED, close));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.CLOSED);
  }

  @Test
  void shouldKeepTheOperatorsPhaseWhenAStepIsRepeatedForTheNextDay() {
    announceState(new VenueState(0, Stage.OPEN, createStep(1, ScheduleAction.START_TRADING, 1)));
    shard.applyCommand(new SetClosed(IDS, true));
    var repeat = new VenueState(0, Stage.OPEN, createStep(2, ScheduleAction.START_TRADING, 2));

    announceState(repeat);

    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.CLOSED);
    assertThat(shard.getState().getAuctions().getVenueState()).isEqualTo(repeat);
  }

  @Test
  void shouldNotRepeatAStepOfClusterVersion5ForTheNextDay() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V5);
    shard.applyCommand(createStep(1, ScheduleAction.START_TRADING, 1).step());
    shard.applyCommand(new SetClosed(IDS, true));
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.V6));

    announceState(new VenueState(0, Stage.OPEN, createStep(2, ScheduleAction.START_TRADING, 2)));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.CLOSED);

    var next = createStep(3, ScheduleAction.START_CLOSING_AUCTION, 2);
    announceState(new VenueState(0, Stage.OPEN, next));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.AUCTION);
  }

  @Test
  void shouldGiveTheSamePricesWhetherChangesWaitOrCompleteAtOnce() {
    for (int seed = 0; seed < 200; seed++) {
      List<Long> expectedPrices = runPriceCommands(seed, Stage.OPEN, _ -> bookDueSplits());

      for (Stage stage : List.of(Stage.OPEN, Stage.CLOSED)) {
        assertThat(runPriceCommands(seed, stage, TestShard::restartFromSnapshot))
            .as("seed %d, stage %s", seed, stage)
            .isEqualTo(expectedPrices);
      }
    }
  }

  @Test
  void shouldLetTheOperatorWithdrawTheChangesOfAMissedDay() {
    submitChange("delisting", 2, new Delisting());
    announceState(VenueState.DATA_LOSS);

    shard.closeDay(1, 1);
    shard.restartFromSnapshot();

    assertThat(listRecords()).map(ChangeRecord::state).containsExactly(State.SCHEDULED);
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.HALTED);
    shard.applyCommand(new WithdrawChange(IDS, "delisting"));
    announceState(new VenueState(2, Stage.OPEN, null));
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.TRADING);
  }

  @Test
  void shouldApplyTheChangesOfMissedDaysByDayAtTheConfirmation() {
    submitChange("later", 3, new TickChange(7));
    submitChange("earlier", 2, new TickChange(5));
    submitChange("future", 4, new Delisting());
    announceState(VenueState.DATA_LOSS);
    shard.closeDay(1, 1);
    shard.closeDay(2, 1);
    shard.restartFromSnapshot();

    announceState(new VenueState(1, Stage.CONFIRMED, null));

    assertThat(listRecords())
        .map(ChangeRecord::state)
        .containsExactly(State.APPLIED, State.APPLIED, State.SCHEDULED);
    assertThat(shard.getState().findBook(0).getTickSize()).isEqualTo(7);
    assertThat(shard.getStatus(0).phase()).isEqualTo(TradingPhase.TRADING);
  }

  @Test
  void shouldBookAStartedSplitOnlyAfterTheConfirmation() {
    submitChange("split", 2, new Split(2, 1, 1));
    shard.closeDay(1, 1);
    var booking = new BookSplit(listRecords().getFirst(), List.of());
    announceState(VenueState.DATA_LOSS);

    shard.applyCommand(booking);
    assertThat(listRecords()).map(ChangeRecord::state).containsExactly(State.ADJUSTING);

    announceState(new VenueState(1, Stage.CONFIRMED, null));
    shard.applyCommand(booking);
    assertThat(listRecords()).map(ChangeRecord::state).containsExactly(State.APPLIED);
  }

  @Test
  void shouldRefuseOrdersOnlyWhileTheirEntryIsPastTheEndOfTrading() {
    ScheduleProgress trading = createStep(1, ScheduleAction.START_TRADING, 1);
    announceState(new VenueState(0, Stage.OPEN, trading, 5_000));
    shard.restartFromSnapshot();

    assertThat(submitAt(6_000, createBuy("a", 1, 1))).isEqualTo(Reason.NONE);
    assertThat(submitAt(6_001, createBuy("b", 1, 1))).isEqualTo(Reason.SETTLEMENT_LAG);
    assertThat(submitAt(6_001, createCancel("c", "a"))).isEqualTo(Reason.NONE);
    // The clock was wrong, and the shard's time stays ahead.
    assertThat(submitAt(4_000, createBuy("d", 1, 1))).isEqualTo(Reason.NONE);
    announceState(new VenueState(0, Stage.OPEN, trading, 9_000));
    assertThat(submitAt(7_000, createBuy("e", 1, 1))).isEqualTo(Reason.NONE);
  }

  /** A gateway that cannot reach the ledger has not heard of the closure. */
  @Test
  void shouldRefuseOrdersUntilTheConfirmation() {
    announceState(new VenueState(1, Stage.CLOSED, null));
    assertThat(submitAt(1, createBuy("a", 1, 1))).isEqualTo(Reason.SETTLEMENT_LAG);

    announceState(new VenueState(1, Stage.CONFIRMED, null));
    assertThat(submitAt(2, createBuy("a", 1, 1))).isEqualTo(Reason.NONE);
  }

  /** Returns the reference price, the static reference price and the band's center. */
  private List<Long> runPriceCommands(int seed, Stage stage, Consumer<TestShard> afterCommand) {
    shard = new TestShard();
    shard.submitRequests(List.of(createSell("s", 5, 1_000), createBuy("b", 5, 1_000)));
    shard.applyCommand(new SetBand(IDS, new PriceBand(1_000, 1_000, false)));
    announceState(new VenueState(1, stage, null));
    shard.closeDay(1, 1);
    Random random = new Random(seed);
    for (int index = 0; index < 6; index++) {
      int openDay = shard.getState().getDays().getOpenDay();
      int day = openDay + random.nextInt(2);
      long price = random.nextInt(4) == 0 ? Prices.NONE : random.nextInt(100, 1_000);
      switch (random.nextInt(6)) {
        case 0 -> submitChange("split-" + index, day, new Split(2, 1, 1));
        case 1 -> submitChange("tick-" + index, day, new TickChange(random.nextInt(1, 8)));
        case 2 -> shard.applyCommand(new SetBand(IDS, new PriceBand(price, 1_000, true)));
        case 3 -> shard.applyCommand(new StartAuctions(IDS, AuctionType.OPENING, price));
        case 4 -> shard.applyCommand(new SetRanges(IDS, null, price));
        default -> shard.closeDay(openDay, 1);
      }
      afterCommand.accept(shard);
    }
    announceState(new VenueState(2, Stage.OPEN, null));
    bookDueSplits();
    return List.of(
        shard.getStatus(0).referencePrice(),
        shard.getStatus(0).staticReferencePrice(),
        shard.getState().getCommands().getBands().listBands().getFirst().band().referencePrice());
  }

  private void bookDueSplits() {
    InstrumentChanges changes = shard.getState().getCommands().getChanges();
    while (!changes.getDueSplits().isEmpty()) {
      shard.applyCommand(new BookSplit(changes.getDueSplits().getFirst(), List.of()));
    }
  }

  private Reason submitAt(long timeMs, OrderRequest request) {
    byte[] entry = ShardEntries.encodeRequests(shard.encodeRecords(List.of(request)), 0, false);
    return shard.applyEntry(ShardEntries.addTime(entry, timeMs * 1_000)).getFirst().reason();
  }

  private static ScheduleProgress createStep(long number, ScheduleAction action, int day) {
    return new ScheduleProgress(
        new RunScheduleStep(number, action, 0), number, LocalDate.of(2027, 3, 8), day);
  }

  private void announceState(VenueState state) {
    shard.applyEntry(ShardEntries.encodeVenueState(state));
  }

  private void submitChange(String id, int day, InstrumentChange.Terms terms) {
    shard.applyCommand(new SubmitChange(IDS, new InstrumentChange(id, day, terms)));
  }

  private List<ChangeRecord> listRecords() {
    return shard.getState().getCommands().getChanges().describeChanges().records();
  }
}
