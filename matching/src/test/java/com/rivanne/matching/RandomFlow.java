package com.rivanne.matching;

import com.rivanne.cluster.InstrumentConfig;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.OrderType;
import com.rivanne.protocol.Prices;
import com.rivanne.protocol.Side;
import com.rivanne.protocol.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Requests with valid terms: every action and option, every form of ID, retries and conflicts. */
final class RandomFlow {
  private final SplittableRandom random;
  private final int priceLevelCount;
  private final List<OrderRequest> requests = new ArrayList<>();

  RandomFlow(long seed) {
    random = new SplittableRandom(seed);
    priceLevelCount = random.nextBoolean() ? 8 : 400;
  }

  List<OrderRequest> createBatch() {
    int firstIndex = requests.size();
    for (int remainingCount = random.nextInt(1, 20); remainingCount > 0; remainingCount--) {
      requests.add(createRequest());
    }
    return List.copyOf(requests.subList(firstIndex, requests.size()));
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
