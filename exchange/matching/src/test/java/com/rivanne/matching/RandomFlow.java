package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.cluster.control.AuctionCommand;
import com.rivanne.cluster.control.AuctionId;
import com.rivanne.cluster.control.FirmControl;
import com.rivanne.cluster.control.PriceBand;
import com.rivanne.cluster.control.ShardCommand;
import com.rivanne.cluster.control.VolatilityRanges;
import com.rivanne.protocol.AuctionType;
import com.rivanne.protocol.DaySource;
import com.rivanne.protocol.FirmSet;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.SelfTradePrevention;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;

/** Requests with valid terms: every action and option, every form of ID, retries and conflicts. */
final class RandomFlow {
  private final SplittableRandom random;
  private final int priceLevelCount;
  private final List<OrderRequest> requests = new ArrayList<>();
  private boolean drawsExtensions;
  private boolean drawsAuctions;

  RandomFlow(long seed) {
    random = new SplittableRandom(seed);
    priceLevelCount = random.nextBoolean() ? 8 : 400;
  }

  /** Gives half of the later requests an extension. */
  RandomFlow enableExtensions() {
    drawsExtensions = true;
    return this;
  }

  /** Makes some later orders {@code at_open} or {@code at_close}. */
  RandomFlow enableAuctions() {
    drawsAuctions = true;
    return this;
  }

  boolean drawsAuctions() {
    return drawsAuctions;
  }

  /** {@code auctionNumbers} returns the number of an instrument's latest auction. */
  ShardCommand createAuctionCommand(IntToLongFunction auctionNumbers) {
    int instrumentId = 2 * random.nextInt(2);
    List<Integer> ids = List.of(instrumentId, 1);
    long referencePrice =
        random.nextInt(3) == 0
            ? 10_000 + random.nextLong(-priceLevelCount, priceLevelCount)
            : Prices.NONE;
    return switch (random.nextInt(12)) {
      case 0 -> new AuctionCommand.StartAuctions(ids, AuctionType.OPENING, referencePrice);
      case 1 ->
          new AuctionCommand.StartAuctions(
              ids,
              random.nextBoolean() ? AuctionType.CLOSING : AuctionType.REOPENING,
              referencePrice);
      case 2, 3 ->
          new AuctionCommand.SetRanges(
              ids, random.nextInt(4) == 0 ? null : createRanges(), referencePrice);
      case 4, 5, 6 -> new AuctionCommand.SetClosed(List.of(0, 2), random.nextInt(8) == 0);
      default ->
          new AuctionCommand.EndAuctions(
              List.of(
                  new AuctionId(
                      instrumentId,
                      Math.max(
                          0, auctionNumbers.applyAsLong(instrumentId) - random.nextInt(6) / 5))));
    };
  }

  private VolatilityRanges createRanges() {
    return new VolatilityRanges(
        random.nextInt(1, 3 * priceLevelCount),
        random.nextBoolean() ? 0 : random.nextInt(1, 5 * priceLevelCount),
        random.nextInt(1, 4),
        0);
  }

  List<OrderRequest> createBatch() {
    int firstIndex = requests.size();
    for (int remainingCount = random.nextInt(1, 20); remainingCount > 0; remainingCount--) {
      OrderRequest request = createRequest();
      requests.add(drawsExtensions && random.nextBoolean() ? copyWithExtension(request) : request);
    }
    return List.copyOf(requests.subList(firstIndex, requests.size()));
  }

  /** Returns a command that lifts a control more often than it sets one. */
  ShardCommand createCommand() {
    boolean restricting = random.nextInt(3) == 0;
    int firm = random.nextInt(1, TestShard.FIRM_COUNT);
    FirmSet firms = FirmSet.ofRange(firm, firm + random.nextInt(restricting ? 2 : 4));
    long quantity = restricting ? random.nextLong(5, 20) : 0;
    return switch (random.nextInt(7)) {
      case 4, 5 ->
          new ShardCommand.SetBand(
              List.of(2 * random.nextInt(2), 1), random.nextInt(4) == 0 ? null : createBand());
      case 0 ->
          new ShardCommand.SetHalted(
              restricting ? List.of(random.nextInt(3)) : List.of(0, 2), restricting);
      case 1 -> new ShardCommand.SetFirmControl(firms, FirmControl.BLOCKED, Long.signum(quantity));
      case 2 -> new ShardCommand.SetFirmControl(firms, FirmControl.MAX_ORDER_QUANTITY, quantity);
      case 3 ->
          new ShardCommand.SetFirmControl(firms, FirmControl.MAX_ORDER_VALUE, 10_000 * quantity);
      default ->
          new ShardCommand.ExpireSessions(
              List.of(
                  SessionTable.computeOwnerId(
                      random.nextLong(1, 3), TestShard.DEFAULT_GRACE_PERIOD_MS)));
    };
  }

  private OrderRequest copyWithExtension(OrderRequest request) {
    return new OrderRequest()
        .copyFrom(request)
        .setTradingDay(1, DaySource.TRANSACT_TIME)
        .setTransactTimeUs(random.nextLong(1, random.nextBoolean() ? 1000 : Long.MAX_VALUE))
        .setResolveOnly(random.nextInt(20) == 0)
        .setExpectedOrderId(request.hasOriginalId() && random.nextInt(4) == 0 ? Long.MAX_VALUE : 0);
  }

  private PriceBand createBand() {
    long reference =
        random.nextInt(3) == 0
            ? Prices.NONE
            : 10_000 + random.nextLong(-priceLevelCount, priceLevelCount);
    return new PriceBand(
        reference,
        random.nextInt(1, 2 * priceLevelCount),
        reference == Prices.NONE || random.nextBoolean());
  }

  private OrderRequest createRequest() {
    int percentile = random.nextInt(100);
    if (percentile < 55 || requests.isEmpty()) {
      return createOrder();
    }
    int maxAge = random.nextBoolean() ? Math.min(10, requests.size()) : requests.size();
    OrderRequest earlier = requests.get(requests.size() - 1 - random.nextInt(maxAge));
    if (percentile < 62) {
      return earlier;
    }
    if (percentile == 62) {
      return Requests.createMassCancel(createId())
          .setFirm(earlier.getFirm())
          .setInstrumentId(
              random.nextBoolean() ? earlier.getInstrumentId() : TestShard.ALL_INSTRUMENTS)
          .setCancelSide(random.nextBoolean() ? earlier.getSide() : null);
    }
    if (earlier.getInstrumentId() == TestShard.ALL_INSTRUMENTS) {
      return earlier;
    }
    String originalId = random.nextInt(8) == 0 ? createId() : earlier.getClientOrderId().toString();
    OrderRequest request = Requests.createCancel(createId(), originalId);
    if (percentile >= 75) {
      request = Requests.createReplace(originalId, createTerms(earlier.getSide()));
      if (earlier.getPrice() != Prices.NONE && random.nextBoolean()) {
        request.setPrice(earlier.getPrice());
      }
    }
    return request.setFirm(earlier.getFirm()).setInstrumentId(earlier.getInstrumentId());
  }

  private OrderRequest createOrder() {
    InstrumentConfig instrument =
        TestShard.INSTRUMENTS.get(random.nextInt(TestShard.INSTRUMENTS.size()));
    OrderRequest request = createTerms(random.nextBoolean() ? Side.BUY : Side.SELL);
    if (random.nextInt(15) == 0) {
      request.setOrderType(OrderType.MARKET).setPrice(Prices.NONE);
    }
    if (random.nextInt(5) == 0) {
      request.setTimeInForce(random.nextBoolean() ? TimeInForce.IOC : TimeInForce.FOK);
      request.setQuantity(random.nextLong(1, 100));
    } else if (drawsAuctions && random.nextInt(6) == 0) {
      request.setTimeInForce(random.nextBoolean() ? TimeInForce.AT_OPEN : TimeInForce.AT_CLOSE);
    }
    return request
        .setFirm(1 + random.nextInt(TestShard.FIRM_COUNT))
        .setInstrumentId(instrument.id());
  }

  private OrderRequest createTerms(Side side) {
    long passiveTicks = random.nextInt(-priceLevelCount / 4, priceLevelCount);
    long price = 10_000 + 5 * (side == Side.BUY ? -passiveTicks : passiveTicks);
    return Requests.createBuy(createId(), random.nextLong(1, 20), price)
        .setSide(side)
        .setSelfTradePrevention(SelfTradePrevention.fromCode(Math.max(0, random.nextInt(-2, 4))))
        .setPostOnly(random.nextInt(8) == 0);
  }

  private String createId() {
    return switch (random.nextInt(5)) {
      case 0 -> Long.toString(random.nextLong(1, Long.MAX_VALUE));
      case 1 -> "x".repeat(random.nextInt(1, 37)) + requests.size() % 10_000;
      case 2 -> "0" + random.nextInt(100);
      default -> Integer.toString(requests.size() + 1);
    };
  }
}
