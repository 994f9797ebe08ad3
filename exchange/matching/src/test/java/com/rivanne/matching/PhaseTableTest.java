package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.RunScheduleStep;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.SetRanges;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.InstrumentStatus;
import com.rivanne.cluster.control.ScheduleAction;
import com.rivanne.cluster.control.ShardCommand.SetHalted;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.schedule.VenueState;
import com.rivanne.cluster.schedule.VenueState.Stage;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.matching.auction.OrderRefusal;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.TradingPhase;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every phase of an instrument against every step, command and outage. Each auction is crossed.
 *
 * <p>A table has a row for each {@link Phase}, and a column for each {@link Event}. A cell has the
 * phase right after the event, the phase once every end has passed, and the trade between them.
 *
 * <ul>
 *   <li>Phases: T is trading and X closed. O, R, V and C are the opening, reopening, volatility and
 *       closing auctions, and x is closed with the orders of an auction.
 *   <li>Trades: o has set the opening price, c the auction's closing price, and t neither.
 * </ul>
 */
class PhaseTableTest {
  private static final List<Integer> IDS = List.of(0);
  private static final int DURATION_EPOCHS = 100;
  private static final int RECOVERY_EPOCHS = 50;
  private static final String TABLE =
      """
      OO- TT- CC- XX- XX- OO- RR- CC- TT- TT- XX- TT- TRADING
      OO- TT- CC- XX- XX- OO- RR- CC- XX- TT- XX- XX- CLOSED
      OO- OTo OCo xXo xx- OO- RR- CC- TTo OO- OO- OO- OPENING
      OO- RTt CC- xXt xx- OO- RR- CC- TTt RR- RR- RR- REOPENING
      OO- VTt CC- VXt xx- OO- RR- CC- TTt VTt VTt VT- VOLATILITY
      OO- RTt CC- CXc xx- OO- RR- CC- XXc CC- CC- XX- CLOSING
      OO- OTo OCo xx- xx- OO- RR- CC- XXo OO- xx- XX- SUSPENDED
      OO- OTo OCo xXo xx- OTo RR- CC- TTo OTo OTo OT- OPENING_AFTER_OPEN
      OO- RTt CC- CXc xx- OO- RR- CXc XXc CXc CXc XX- CLOSING_AFTER_CLOSE
      OO- TT- CC- XX- XX- OO- RR- XX- XX- TT- XX- XX- CLOSED_BY_AUCTION
      """;

  private TestShard shard;
  private long stepNumber;
  private long initialFillCount;

  private enum Phase {
    TRADING,
    CLOSED,
    OPENING,
    REOPENING,
    VOLATILITY,
    CLOSING,
    SUSPENDED,
    OPENING_AFTER_OPEN,
    CLOSING_AFTER_CLOSE,
    CLOSED_BY_AUCTION
  }

  private enum Event {
    OPENING_AUCTION_STEP,
    OPEN_STEP,
    CLOSING_AUCTION_STEP,
    CLOSE_STEP,
    SUSPEND_STEP,
    START_OPENING,
    START_REOPENING,
    START_CLOSING,
    END_AUCTION,
    OPEN_INSTRUMENT,
    CLOSE_INSTRUMENT,
    CLOSE_DAY
  }

  enum Outage {
    DISK_FULL,
    HEAP_FULL,
    NO_GATEWAY,
    SETTLEMENT_LAG,
    SHARD_DOWN,
    VENUE_CLOSED
  }

  @Test
  void shouldFollowTheTable() {
    assertThat(createTable(this::runCell)).isEqualTo(TABLE);
  }

  @Test
  void shouldChangeNothingByARepeat() {
    assertThat(
            createTable(
                (phase, event) -> {
                  enterPhase(phase, ClusterVersions.LATEST);
                  applyEvent(event);
                  applyEvent(event);
                  return describeOutcome();
                }))
        .isEqualTo(TABLE);
  }

  /** The event precedes the instrument's resumption, unless it lifts the halt itself. */
  @Test
  void shouldFollowTheTableOfAHalt() {
    assertThat(
            createTable(
                (phase, event) -> {
                  enterPhase(phase, ClusterVersions.LATEST);
                  shard.applyCommand(new SetHalted(IDS, true));
                  shard.advanceEpochs(2 * DURATION_EPOCHS);
                  applyEvent(event);
                  shard.applyCommand(new SetHalted(IDS, false));
                  String phaseAfterHalt = describePhase();
                  shard.advanceEpochs(RECOVERY_EPOCHS - 1);
                  assertThat(hasTraded()).as("%s %s", phase, event).isFalse();
                  return phaseAfterHalt + describeOutcome().substring(1);
                }))
        .isEqualTo(
            """
            OO- TT- CC- XX- XX- OO- RR- CC- TT- TT- XX- TT- TRADING
            OO- TT- CC- XX- XX- OO- RR- CC- XX- TT- XX- XX- CLOSED
            OO- OTo CC- xXo xx- OO- RR- CC- OTo OO- OO- OO- OPENING
            OO- RTt CC- xXt xx- OO- RR- CC- RTt RR- RR- RR- REOPENING
            OO- VTt CC- xXt xx- OO- RR- CC- VTt VTt VTt VT- VOLATILITY
            OO- RTt CC- xXc xx- OO- RR- CC- CXc CC- CC- XX- CLOSING
            OO- OTo CC- xx- xx- OO- RR- CC- xXo OO- xx- XX- SUSPENDED
            OO- OTo CC- xXo xx- OO- RR- CC- OTo OTo OTo OT- OPENING_AFTER_OPEN
            OO- RTt CC- xXc xx- OO- RR- CC- xXc xXc xXc XX- CLOSING_AFTER_CLOSE
            OO- TT- CC- XX- XX- OO- RR- XX- XX- TT- XX- XX- CLOSED_BY_AUCTION
            """);
  }

  /** An outage delays each uncross, and changes no outcome. */
  @ParameterizedTest
  @EnumSource
  void shouldTradeOnlyOnceFirmsHaveHadTimeAfterAnOutage(Outage outage) {
    String outcomes =
        createTable(
            (phase, event) -> {
              enterPhase(phase, ClusterVersions.LATEST);
              runOutage(outage, 1);
              applyEvent(event);
              runOutage(outage, event == Event.CLOSE_DAY ? 1 : 2 * DURATION_EPOCHS);
              shard.restartFromSnapshot();
              shard.advanceEpochs(RECOVERY_EPOCHS - 1);
              assertThat(hasTraded()).as("%s %s", phase, event).isFalse();
              return describeOutcome().substring(1);
            });

    assertThat(outcomes).isEqualTo(TABLE.replaceAll("\\S(\\S\\S )", "$1"));
  }

  @Test
  void shouldMakeTheDayCloseWaitForEveryAuctionThatEndsTheSession() {
    for (Phase phase : Phase.values()) {
      for (Event event : Event.values()) {
        enterPhase(phase, ClusterVersions.LATEST);
        // The steps give the shard's other instrument auctions too.
        shard.applyCommand(new SetHalted(List.of(2), true));
        applyEvent(Event.CLOSE_STEP);
        if (event.compareTo(Event.SUSPEND_STEP) > 0) {
          applyEvent(event);
        }
        boolean waits = shard.getState().getAuctions().hasUnfinishedStep();
        boolean isOverdue = shard.getState().getAuctions().hasOverdueStep();
        InstrumentStatus.Auction auction = shard.getStatus(0).auction();
        String outcome = describeOutcome();

        assertThat(auction != null && auction.blocksDayClose()).isEqualTo(waits);
        assertThat(isOverdue).as("%s %s", phase, event).isEqualTo(outcome.equals("CC-"));
        assertThat(waits)
            .as("%s %s: %s", phase, event, outcome)
            .isEqualTo(outcome.matches("C..|[xV]X."));
      }
    }
  }

  @Test
  void shouldNotShortenTheClosingAuctionByTheOpeningAuctionsRandomDelay() {
    enterPhase(Phase.OPENING, ClusterVersions.LATEST);
    shard.applyCommand(new RunScheduleStep(++stepNumber, ScheduleAction.START_TRADING, 30_000));

    applyEvent(Event.CLOSING_AUCTION_STEP);
    shard.advanceEpochs(1);

    assertThat(describePhase()).isEqualTo("C");
    assertThat(hasTraded()).isTrue();
  }

  @Test
  void shouldRejectOrdersForAClosedAuctionAndPassItsCancels() {
    enterPhase(Phase.SUSPENDED, ClusterVersions.LATEST);

    assertThat(shard.submitRequest(createBuy("late", 1, 100)).reason())
        .isEqualTo(Reason.MARKET_CLOSED);
    assertThat(shard.submitRequest(Requests.createCancel("c", "b")).reason())
        .isEqualTo(Reason.NONE);
    assertThat(shard.getStatus(0).closingPrice()).isNull();
    applyEvent(Event.OPEN_STEP);
    assertThat(describeOutcome()).isEqualTo("OT-");
  }

  @ParameterizedTest
  @EnumSource(names = {"HEAP_FULL", "DISK_FULL"})
  void shouldLetOnlyAFullHeapStopWaitingForTheDayCloseThatFreesIt(Outage outage) {
    enterPhase(Phase.CLOSING_AFTER_CLOSE, ClusterVersions.LATEST);

    runOutage(outage, 600);
    applyEvent(Event.END_AUCTION);
    assertThat(hasTraded()).isFalse();
    runOutage(outage, 1);

    assertThat(hasTraded()).isEqualTo(outage == Outage.HEAP_FULL);
  }

  @Test
  void shouldReportTheLastAuctionAsOverdueOnlyAfterItsEnd() {
    enterPhase(Phase.VOLATILITY, ClusterVersions.LATEST);
    applyEvent(Event.CLOSE_STEP);

    runOutage(Outage.DISK_FULL, DURATION_EPOCHS);
    assertThat(shard.getState().getAuctions().hasOverdueStep()).isFalse();
    runOutage(Outage.DISK_FULL, 1);
    assertThat(shard.getState().getAuctions().hasOverdueStep()).isTrue();
  }

  @Test
  void shouldKeepAnOpeningAuctionWaitingForAFullHeap() {
    enterPhase(Phase.OPENING_AFTER_OPEN, ClusterVersions.LATEST);

    runOutage(Outage.HEAP_FULL, 1_000);

    assertThat(hasTraded()).isFalse();
  }

  /** A request can seal epochs, and a seal after an outage covers all that were missed. */
  @Test
  void shouldCountNoEpochTowardsTheLeastDurationThatGaveFirmsNoTime() {
    enterPhase(Phase.TRADING, ClusterVersions.LATEST);
    shard.applyCommand(new SetRanges(IDS, new VolatilityRanges(200, 0, DURATION_EPOCHS, 0), 97));
    var orders = shard.encodeRecords(List.of(createSell("s", 5, 100), createBuy("b", 5, 100)));
    shard.applyEntry(ShardEntries.encodeRequests(orders, /* fillEpoch= */ 40, false));

    shard.sealEpochs(90, 0);
    shard.advanceEpochs(DURATION_EPOCHS - 1);
    assertThat(hasTraded()).isFalse();
    shard.advanceEpochs(1);
    assertThat(hasTraded()).isTrue();
  }

  @Test
  void shouldPostponeAnUncrossAfterARequestHasFilledTheWindow() {
    enterPhase(Phase.OPENING_AFTER_OPEN, ClusterVersions.LATEST);
    var orders = shard.encodeRecords(List.of(createBuy("refused", 1, 1)));
    shard.applyEntry(ShardEntries.encodeRequests(orders, Limits.MAX_LAG_EPOCHS + 1, false));

    shard.advanceEpochs(RECOVERY_EPOCHS - 1);

    assertThat(hasTraded()).isFalse();
  }

  /** Release 0.4.0 has given this table. It has no step that suspends, and so no such phase. */
  @Test
  void shouldReplayClusterVersion5WithItsResults() {
    assertThat(
            createTable(
                (phase, event) -> {
                  if (phase == Phase.SUSPENDED || event == Event.SUSPEND_STEP) {
                    return "...";
                  }
                  enterPhase(phase, ClusterVersions.V5);
                  applyEvent(event);
                  return describeOutcome();
                }))
        .isEqualTo(
            """
            OO- TT- CC- XX- ... OO- RR- CC- TT- TT- XX- TT- TRADING
            OO- TT- CC- XX- ... OO- RR- CC- XX- TT- XX- XX- CLOSED
            OO- OTo CC- CXc ... OO- RR- CC- TTo OO- OO- OO- OPENING
            OO- RR- CC- CXc ... OO- RR- CC- TTt RR- RR- RR- REOPENING
            OO- VTt CC- CXc ... OO- RR- CC- TTt VTt VTt VT- VOLATILITY
            OO- OTo CC- CXc ... OO- RR- CC- XXc CC- CC- XX- CLOSING
            ... ... ... ... ... ... ... ... ... ... ... ... SUSPENDED
            OO- OTo CC- CXc ... OO- RR- CC- TTo OTo OTo OT- OPENING_AFTER_OPEN
            OO- OTo CC- CXc ... OO- RR- CC- XXc CXc CXc XX- CLOSING_AFTER_CLOSE
            OO- TT- CC- XX- ... OO- RR- CC- XX- TT- XX- XX- CLOSED_BY_AUCTION
            """);
  }

  private static String createTable(BiFunction<Phase, Event, String> cellRunner) {
    return Arrays.stream(Phase.values())
        .map(
            phase ->
                Arrays.stream(Event.values())
                    .map(event -> cellRunner.apply(phase, event))
                    .collect(Collectors.joining(" ", "", " " + phase + "\n")))
        .collect(Collectors.joining());
  }

  private String runCell(Phase phase, Event event) {
    enterPhase(phase, ClusterVersions.LATEST);
    shard.restartFromSnapshot();
    applyEvent(event);
    shard.restartFromSnapshot();
    return describeOutcome();
  }

  private void enterPhase(Phase phase, int clusterVersion) {
    shard = new TestShard(1, ShardLimits.DEFAULT, clusterVersion);
    switch (phase) {
      case TRADING -> {}
      case CLOSED -> applyEvent(Event.CLOSE_INSTRUMENT);
      case OPENING -> crossAuction(Event.OPENING_AUCTION_STEP);
      case REOPENING -> crossAuction(Event.START_REOPENING);
      case VOLATILITY -> {
        shard.applyCommand(
            new SetRanges(IDS, new VolatilityRanges(200, 0, DURATION_EPOCHS, 0), 97));
        crossAuction();
      }
      case CLOSING -> crossAuction(Event.CLOSING_AUCTION_STEP);
      case SUSPENDED -> {
        crossAuction(Event.OPENING_AUCTION_STEP);
        applyEvent(Event.SUSPEND_STEP);
      }
      case OPENING_AFTER_OPEN -> {
        crossAuction(Event.OPENING_AUCTION_STEP);
        applyEvent(Event.OPEN_STEP);
      }
      case CLOSING_AFTER_CLOSE, CLOSED_BY_AUCTION -> {
        crossAuction(Event.CLOSING_AUCTION_STEP);
        applyEvent(Event.CLOSE_STEP);
        shard.advanceEpochs(phase == Phase.CLOSED_BY_AUCTION ? 1 : 0);
      }
    }
    initialFillCount = shard.getState().countTrades();
  }

  private void crossAuction(Event... earlierEvents) {
    Arrays.stream(earlierEvents).forEach(this::applyEvent);
    shard.submitRequests(List.of(createSell("s", 5, 100), createBuy("b", 5, 100)));
  }

  private void applyEvent(Event event) {
    switch (event) {
      case OPENING_AUCTION_STEP -> applyStep(ScheduleAction.START_OPENING_AUCTION);
      case OPEN_STEP -> applyStep(ScheduleAction.START_TRADING);
      case CLOSING_AUCTION_STEP -> applyStep(ScheduleAction.START_CLOSING_AUCTION);
      case CLOSE_STEP -> applyStep(ScheduleAction.CLOSE);
      case SUSPEND_STEP -> applyStep(ScheduleAction.SUSPEND);
      case START_OPENING -> startAuction(AuctionType.OPENING);
      case START_REOPENING -> startAuction(AuctionType.REOPENING);
      case START_CLOSING -> startAuction(AuctionType.CLOSING);
      case END_AUCTION -> {
        InstrumentStatus.Auction auction = shard.getStatus(0).auction();
        shard.applyCommand(new EndAuctions(auction == null ? List.of() : List.of(auction.id())));
      }
      case OPEN_INSTRUMENT -> shard.applyCommand(new SetClosed(IDS, false));
      case CLOSE_INSTRUMENT -> shard.applyCommand(new SetClosed(IDS, true));
      case CLOSE_DAY -> shard.closeDay(shard.getState().getDays().getOpenDay(), 1);
    }
  }

  private void applyStep(ScheduleAction action) {
    shard.applyCommand(new RunScheduleStep(++stepNumber, action, 0));
  }

  private void startAuction(AuctionType type) {
    shard.applyCommand(new StartAuctions(IDS, type, Prices.NONE));
  }

  /** Returns once the shard accepts orders again, or will with its next seal. */
  private void runOutage(Outage outage, int epochCount) {
    long closureRevision = shard.getState().getAuctions().getVenueState().accessRevision() + 1;
    switch (outage) {
      case DISK_FULL, HEAP_FULL, NO_GATEWAY -> {
        for (int index = 0; index < epochCount; index++) {
          long epoch = shard.getState().getEpochs().getOpenEpoch();
          shard.applyEntry(
              ShardEntries.encodeSealEpoch(
                  epoch, epoch - 1, DaySchedule.NONE, OrderRefusal.valueOf(outage.name())));
        }
      }
      case SETTLEMENT_LAG -> {
        long sealedEpoch = shard.getState().getEpochs().getSealedEpoch();
        shard.sealEpochs(sealedEpoch + Limits.MAX_LAG_EPOCHS, sealedEpoch);
      }
      case SHARD_DOWN -> {
        long epoch = shard.getState().getEpochs().getOpenEpoch();
        long timeUs = shard.getState().getHistory().getTimeUs() + 10_000_000;
        shard.applyEntry(
            ShardEntries.addTime(ShardEntries.encodeSealEpoch(epoch + 80, epoch - 1), timeUs));
      }
      case VENUE_CLOSED -> {
        shard.applyEntry(ShardEntries.encodeVenueState(VenueState.DATA_LOSS));
        shard.advanceEpochs(epochCount);
        shard.applyEntry(
            ShardEntries.encodeVenueState(new VenueState(closureRevision + 1, Stage.OPEN, null)));
      }
    }
  }

  private String describeOutcome() {
    String firstPhase = describePhase();
    shard.advanceEpochs(2 * DURATION_EPOCHS);
    InstrumentStatus status = shard.getStatus(0);
    String trade = "t";
    if (!hasTraded()) {
      trade = "-";
    } else if (status.openingPrice() != Prices.NONE) {
      trade = "o";
    } else if (status.closingPrice() != null
        && status.closingPrice().source() == ClosingPriceSource.AUCTION) {
      trade = "c";
    }
    return firstPhase + describePhase() + trade;
  }

  private String describePhase() {
    InstrumentStatus status = shard.getStatus(0);
    if (status.phase() == TradingPhase.CLOSED) {
      return status.auction() == null ? "X" : "x";
    }
    String name =
        status.phase() == TradingPhase.AUCTION
            ? status.auction().type().name()
            : status.phase().name();
    return name.substring(0, 1);
  }

  private boolean hasTraded() {
    return shard.getState().countTrades() > initialFillCount;
  }
}
