package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.control.AuctionCommand.EndAuctions;
import com.rivanne.cluster.control.AuctionCommand.SetClosed;
import com.rivanne.cluster.control.AuctionCommand.StartAuctions;
import com.rivanne.cluster.control.BustOutcome.Status;
import com.rivanne.cluster.control.BustTrade;
import com.rivanne.cluster.control.ShardCommand.SetCreditLimits;
import com.rivanne.cluster.history.Bust;
import com.rivanne.cluster.history.BustedFill;
import com.rivanne.cluster.history.Fill;
import com.rivanne.cluster.history.FillCodec;
import com.rivanne.cluster.history.FillSelection;
import com.rivanne.cluster.history.FillsPage;
import com.rivanne.cluster.history.FillsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ClusterVersions;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.ClosingPrice;
import com.rivanne.protocol.ClosingPriceSource;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.FirmExposure;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.Limits;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.wire.Query;
import com.rivanne.protocol.wire.QueryResult.Match;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TradeBusterTest {
  private static final List<Integer> IDS = List.of(0);

  private TestShard shard = new TestShard();
  private int orderCount;

  @Test
  void shouldReverseAFillOnceInALaterEpoch() {
    addTrade(0, 1500, 200);
    List<ExecutionReport> fills =
        shard.takeReports().stream().filter(ExecutionReport::isFill).toList();
    byte[] entry = encodeBust(0, 1);

    shard.applyEntry(entry);
    assertThat(shard.takeReports()).isEmpty();
    shard.advanceEpochs(1);
    shard.applyEntry(entry);
    shard.restartFromSnapshot();
    shard.applyEntry(entry);

    List<ExecutionReport> busts = shard.takeReports();
    assertThat(busts).hasSize(2).allMatch(bust -> bust.isBust() && bust.getEpoch() == 2);
    assertThat(busts)
        .map(bust -> describeSide(bust, bust.getBustedReportSequence()))
        .containsExactlyInAnyOrderElementsOf(
            fills.stream().map(fill -> describeSide(fill, fill.getSequence())).toList());
    assertThat(shard.getState().getEpochs().getFillCount()).isEqualTo(2);
    assertThat(shard.getState().getEpochs().getFillDigest()).isZero();
    assertThat(shard.getState().countTrades()).isEqualTo(1);
  }

  @Test
  void shouldNotReverseWhileSettlementTrails() {
    addTrade(0, 10, 1);
    shard.sealEpochs(Limits.MAX_LAG_EPOCHS, 0);

    shard.applyEntry(encodeBust(0, 1));

    assertThat(shard.takeReports()).noneMatch(ExecutionReport::isBust);
  }

  @Test
  void shouldRefuseAnEntryThatADayCloseOvertook() {
    addTrade(0, 10, 1);
    addTrade(0, 11, 1);
    bustFill(1);
    BustedFill fill = findFill(0, 2);
    shard.closeDay(1, 1);

    shard.applyEntry(ShardEntries.encodeBust(createCommand(0, 2), fill));

    assertThat(shard.getState().getEpochs().getFillCount()).isEqualTo(3);
    assertThat(List.of(1, 2, 3))
        .map(this::getStatus)
        .containsExactly(Status.BUSTED, Status.DAY_CLOSED, Status.UNKNOWN_FILL);
    shard.setDays(1, 1);
    shard.advanceEpochs(1);
    assertThat(getStatus(1)).isEqualTo(Status.DAY_CLOSED);
  }

  @Test
  void shouldBustAFillFromBeforeAnUpgrade() {
    shard = new TestShard(1, ShardLimits.DEFAULT, ClusterVersions.V4);
    addTrade(0, 10, 1);
    shard.applyEntry(ShardEntries.encodeRaiseVersion(ClusterVersions.LATEST));

    bustFill(1);
    shard.restartFromSnapshot();

    assertThat(readBusts(false)).hasSize(1).isEqualTo(readBusts(true));
  }

  /** Instrument 2 trades in few blocks, so its probes must pass long runs without a fill. */
  @ParameterizedTest
  @CsvSource({"1, 400, 0", "2, 400, 1", "3, 3000, 8"})
  void shouldFindEveryFillOfTheOpenDayWithItsPredecessor(
      long seed, int tradeCount, int sealsPerEightTrades) {
    Random random = new Random(seed);
    Map<Integer, List<Long>> pricesByInstrument =
        Map.of(0, new ArrayList<>(), 2, new ArrayList<>());
    addTrade(0, 5, 1);
    addTrade(2, 5, 1);
    shard.closeDay(1, 1);
    for (int index = 0; index < tradeCount; index++) {
      int instrumentId = random.nextInt(40) == 0 ? 2 : 0;
      long price = 5L * (1 + random.nextInt(1000));
      addTrade(instrumentId, price, 1);
      pricesByInstrument.get(instrumentId).add(price);
      shard.advanceEpochs(random.nextInt(8) < sealsPerEightTrades ? 1 : 0);
    }
    shard.restartFromSnapshot();

    pricesByInstrument.forEach(
        (instrumentId, prices) -> {
          assertThat(findFill(instrumentId, 1)).isNull();
          assertThat(findFill(instrumentId, prices.size() + 2)).isNull();
          for (int index = 0; index < prices.size(); index++) {
            BustedFill fill = findFill(instrumentId, index + 2);
            assertThat(List.of(fill.previousPrice(), fill.price()))
                .containsExactly(
                    index == 0 ? Prices.NONE : prices.get(index - 1), prices.get(index));
          }
        });
  }

  @Test
  void shouldReadBustsBetweenOtherEventsAfterARestore() {
    List<ExecutionReport> liveReports = new ArrayList<>();
    for (int sequence = 1; sequence <= 60; sequence++) {
      addTrade(0, sequence, sequence);
      if (sequence % 3 != 0) {
        bustFill(sequence);
      }
      if (sequence % 7 == 0) {
        shard.restartFromSnapshot();
      }
      liveReports.addAll(shard.takeReports());
    }

    for (long position = 0; position < shard.getState().getHistory().getLastSequence(); ) {
      CompletableFuture<Long> page = new CompletableFuture<>();
      shard.getState().getHistory().getReader().readReports(position, shard, page::complete);
      position = shard.awaitResult(page);
    }

    assertThat(shard.takeReports())
        .map(Object::toString)
        .isEqualTo(liveReports.stream().map(Object::toString).toList());
    assertThat(readBusts(true)).hasSize(40).isEqualTo(readBusts(false));
    assertThat(shard.submitRequest(createBuy("b60", 60, 60)).reason()).isEqualTo(Reason.NONE);
    assertThat(shard.queryOrder(1, 0, "b59")).map(Match::filledQuantity).containsExactly(59L);
  }

  @Test
  void shouldGiveAnOrdersStateAtTheBust() {
    long orderId = shard.submitRequest(createBuy("b", 10, 100)).orderId();
    shard.submitRequests(
        List.of(
            createSell("s1", 2, 100),
            createReplace("b", createBuy("r", 9, 100)),
            createSell("s2", 3, 100)));
    bustFill(1);
    long bustSequence = shard.getState().getHistory().getLastSequence() - 1;
    shard.submitRequests(List.of(createSell("s3", 1, 100), createCancel("c", "r")));

    Match atBust = shard.answerQuery(Query.forDetails(1, orderId, bustSequence)).getFirst();
    Match latest = shard.queryOrder(1, orderId).getFirst();

    assertThat(atBust.status() + " " + atBust.filledQuantity()).isEqualTo("LIVE 5");
    assertThat(latest.status() + " " + latest.filledQuantity()).isEqualTo("CANCELLED 6");
  }

  @Test
  void shouldYieldTheLoopWhileItSearchesManyOrdersForTheOpenQuantities() {
    long sellId = shard.submitRequest(createSell("s", 10, 100)).orderId();
    shard.submitRequests(
        LongStream.rangeClosed(1, 70_000).mapToObj(id -> createBuy("" + id, 1, 1)).toList());
    shard.submitRequest(createBuy("b", 4, 100)).orderId();
    shard.submitRequests(
        List.of(createReplace("s", createSell("r", 10, 200)), createBuy("c", 1, 200)));
    long restingId = shard.submitRequest(createBuy("d", 7, 150)).orderId();
    shard.submitRequest(createSell("t", 2, 150));
    shard.advanceEpochs(1);
    List<String> states = new ArrayList<>();

    for (long[] party : new long[][] {{1, sellId}, {3, restingId}}) {
      byte[] entry = encodeBust(0, party[0]);
      int suspensionCount = shard.getSuspensionCount();
      shard.applyEntry(entry);
      assertThat(shard.getSuspensionCount()).isGreaterThan(suspensionCount);
      long lastSequence = shard.getState().getHistory().getLastSequence();
      long bustSequence = lastSequence - (party[1] == sellId ? 0 : 1);
      Match atBust = shard.answerQuery(Query.forDetails(1, party[1], bustSequence)).getFirst();
      states.add(atBust.status() + " " + atBust.filledQuantity());
    }

    assertThat(states).containsExactly("LIVE 5", "LIVE 2");
  }

  /** The previous close is 50, and the day trades at 10, 20 and 30. */
  @ParameterizedTest
  @CsvSource({
    "2 3, 30, LAST_TRADE",
    "4, 20, LAST_TRADE",
    "3 4, 10, LAST_TRADE",
    "4 3, 10, LAST_TRADE",
    "3 4 2, 50, PREVIOUS_CLOSE"
  })
  void shouldCloseAtTheLastUnbustedTrade(String sequences, long price, ClosingPriceSource source) {
    addTrade(0, 50, 1);
    shard.closeDay(1, 1);
    LongStream.of(10, 20, 30).forEach(tradePrice -> addTrade(0, tradePrice, 1));

    Arrays.stream(sequences.split(" ")).mapToLong(Long::parseLong).forEach(this::bustFill);
    shard.restartFromSnapshot();

    assertThat(shard.getStatus(0).referencePrice()).isEqualTo(30);
    shard.closeDay(2, 1);
    assertThat(shard.getStatus(0).closingPrice()).isEqualTo(new ClosingPrice(price, source));
  }

  @Test
  void shouldCloseAtATradeThatFollowsABust() {
    addTrade(0, 10, 1);
    bustFill(1);
    addTrade(0, 20, 1);

    shard.applyCommand(new SetClosed(IDS, true));

    assertThat(shard.getStatus(0).closingPrice().price()).isEqualTo(20);
  }

  @Test
  void shouldKeepTheClosingAuctionsPriceUntilAllItsFillsAreBusted() {
    addTrade(0, 10, 1);
    shard.applyCommand(new StartAuctions(IDS, AuctionType.CLOSING, Prices.NONE));
    addTrade(0, 99, 1);
    addTrade(0, 99, 2);
    shard.applyCommand(new EndAuctions(List.of(shard.getStatus(0).auction().id())));

    bustFill(3);
    shard.restartFromSnapshot();
    assertThat(shard.getStatus(0).closingPrice())
        .isEqualTo(new ClosingPrice(99, ClosingPriceSource.AUCTION));
    bustFill(2);
    assertThat(shard.getStatus(0).closingPrice())
        .isEqualTo(new ClosingPrice(10, ClosingPriceSource.LAST_TRADE));
    bustFill(1);
    assertThat(shard.getStatus(0).closingPrice()).isNull();
  }

  private static String describeSide(ExecutionReport report, long fillReportSequence) {
    return List.of(
            fillReportSequence,
            report.getFirm(),
            report.getOrderId(),
            report.getClientOrderId(),
            report.getSide(),
            report.getPrice(),
            report.getQuantity(),
            report.getFillSequence())
        .toString();
  }

  private static BustTrade createCommand(int instrumentId, long sequence) {
    return new BustTrade(instrumentId, sequence, "Preis " + sequence + " \u20ac", sequence);
  }

  /** Firm 1 buys from firm 2. */
  private void addTrade(int instrumentId, long price, long quantity) {
    orderCount++;
    shard.submitRequests(
        List.of(
            createSell("s" + orderCount, quantity, price).setFirm(2).setInstrumentId(instrumentId),
            createBuy("b" + orderCount, quantity, price).setInstrumentId(instrumentId)));
  }

  private BustedFill findFill(int instrumentId, long sequence) {
    CompletableFuture<BustedFill> fill = new CompletableFuture<>();
    shard.getState().getBuster().findFill(createCommand(instrumentId, sequence), fill::complete);
    return shard.awaitResult(fill);
  }

  private byte[] encodeBust(int instrumentId, long sequence) {
    return ShardEntries.encodeBust(
        createCommand(instrumentId, sequence), findFill(instrumentId, sequence));
  }

  @Test
  void shouldTakeABustedFillOutOfBothFirmsExposures() {
    shard.submitRequests(List.of(createSell("s", 7, 100).setFirm(2), createBuy("b", 10, 100)));
    shard.applyCommand(new SetCreditLimits(FirmSet.of(1), 1000, 0, 0, 1));

    bustFill(1);
    shard.applyCommand(new SetCreditLimits(FirmSet.of(2), 1000, 0, 0, 1));

    assertThat(shard.getState().getCredit().describeFirm(1))
        .isEqualTo(new FirmExposure(300, 300, 0, 1000, 0));
    assertThat(shard.getState().getCredit().describeFirm(2))
        .isEqualTo(new FirmExposure(0, 0, 0, 1000, 0));
  }

  @Test
  void shouldReleaseTheCreditOfABustedFillThatWasMadeUnderALimit() {
    var venue = new CreditVenue(1);
    shard = venue.getShard(0);
    venue.setGrossLimit(1000, 0);
    venue.submitRequest(0, createSell("s", 7, 100).setFirm(2));
    assertThat(venue.submitUntilFinal(0, createBuy("b", 10, 100))).isEqualTo(Reason.NONE);

    bustFill(1);

    assertThat(venue.sumExposure(1)).isEqualTo(new FirmExposure(300, 300, 0, 1000, 0));
    assertThat(venue.submitUntilFinal(0, createBuy("c", 701, 1))).isEqualTo(Reason.CREDIT_LIMIT);
    assertThat(venue.submitUntilFinal(0, createBuy("d", 700, 1))).isEqualTo(Reason.NONE);
  }

  @Test
  @ExpectedToFail(
      value = "A bust is no order; see journal/bugs/matching/limits-at-the-auction-price.md",
      withExceptions = AssertionError.class)
  void shouldKeepTheNetExposureWithinItsLimitWhenAnOffsettingFillIsBusted() {
    shard.submitRequests(List.of(createSell("s1", 7, 100), createBuy("b1", 7, 100).setFirm(2)));
    shard.submitRequests(List.of(createSell("s2", 7, 100).setFirm(2), createBuy("b2", 7, 100)));
    shard.applyCommand(new SetCreditLimits(FirmSet.of(1), 0, 500, 0, 1));

    bustFill(1);

    assertThat(shard.getState().getCredit().describeFirm(1).getNet()).isBetween(-500L, 500L);
  }

  private void bustFill(long sequence) {
    shard.advanceEpochs(1);
    shard.applyEntry(encodeBust(0, sequence));
  }

  private Status getStatus(int sequence) {
    return shard
        .getState()
        .getBuster()
        .findOutcome(createCommand(0, sequence), findFill(0, sequence))
        .status();
  }

  /** Reads the table if {@code bustsOnly} is true, and otherwise the event log. */
  private List<Bust> readBusts(boolean bustsOnly) {
    List<Bust> busts = new ArrayList<>();
    var selection = new FillSelection(FillSelection.ANY, FillSelection.ANY, true, bustsOnly);
    long headSequence = shard.getState().getHistory().getLastSequence();
    for (long position = 0; position < headSequence; ) {
      CompletableFuture<FillsPage> read = new CompletableFuture<>();
      shard
          .getState()
          .getHistory()
          .getReader()
          .readFills(
              new FillsRequest(TestShard.SHARD, position, headSequence, selection, 200),
              read::complete);
      FillsPage page = shard.awaitResult(read);
      FillCodec codec = new FillCodec(true);
      Fill fill = new Fill();
      for (ByteReader rows = new ByteReader(page.rows()); rows.hasRemaining(); ) {
        codec.readFill(rows, fill);
        Optional.ofNullable(fill.getBust()).ifPresent(busts::add);
      }
      position = page.throughSequence();
    }
    return busts;
  }
}
