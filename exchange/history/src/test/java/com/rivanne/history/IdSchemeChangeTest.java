package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.history.layout.HistoryLayout;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One firm changes how it makes its IDs. */
class IdSchemeChangeTest {
  private static final int ORDERS_PER_SCHEME = 300;
  // The filters are so large that they have no false positive here.
  private static final HistoryLayout LAYOUT = new HistoryLayout(4, 8192, 4, 2, 1, 1, 4, 60, 0);

  static final HistoryConfig CONFIG = new HistoryConfig(LAYOUT, 2, 3, 6, 2, 8, 8, 200, 1000);

  private final TestReplica replica = new TestReplica(CONFIG, 1);
  private final SplittableRandom random = new SplittableRandom(1);
  private final Map<ClientOrderId, Long> orderIds = new LinkedHashMap<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "counter random",
        "counter timestamp counter",
        "counter timestamp random",
        "timestamp random",
        "prefixed hex",
        "prefixed hex prefixed",
        "hexCounter hex"
      })
  void shouldTakeNewIdsWithoutASearchAndFindAllOldOnes(String schemes) {
    acceptOrders(schemes);
    replica.saveSnapshot();
    replica.losePower();

    orderIds.forEach(
        (id, orderId) -> {
          RequestIndex requests = replica.history.getRequests();
          assertThat(replica.awaitLookup(() -> requests.findResult(createOrder(id))))
              .isEqualTo(Lookup.FOUND);
          assertThat(requests.getFoundOrderId()).isEqualTo(orderId);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"counter laterCounter", "timestamp nextMonth", "prefixed"})
  void shouldIndexNoIdOfASchemeThatContinuesAfterAGap(String schemes) {
    acceptOrders(schemes);
    replica.saveSnapshot();

    assertThat(replica.disk.listPaths()).noneMatch(path -> path.endsWith(".runs"));
  }

  private void acceptOrders(String schemes) {
    for (String scheme : schemes.split(" ", -1)) {
      for (int count = 0; count < ORDERS_PER_SCHEME; count++) {
        ClientOrderId id = createId(scheme, orderIds.size() + 1L);
        OrderRequest order = createOrder(id);
        assertThat(replica.history.getRequests().findResult(order))
            .as("the lookup of %s ID %s, without a worker", scheme, id)
            .isEqualTo(Lookup.ABSENT);
        orderIds.put(id, replica.history.getRecorder().beginOrder(order));
        replica.history.getRecorder().finishOrder(true);
        replica.runAllTasks();
      }
    }
  }

  private ClientOrderId createId(String scheme, long serial) {
    HexFormat hex = HexFormat.of();
    return switch (scheme) {
      case "counter" -> ClientOrderId.of(serial);
      case "laterCounter" -> ClientOrderId.of(1_000_000_000_000L + serial);
      case "timestamp" -> ClientOrderId.of(1_800_000_000_000_000_000L + serial);
      case "nextMonth" -> ClientOrderId.of(1_803_000_000_000_000_000L + serial);
      case "random" -> ClientOrderId.of(random.nextLong(1, Long.MAX_VALUE));
      case "prefixed" -> ClientOrderId.of("ORD-" + serial);
      case "hexCounter" -> ClientOrderId.of(hex.toHexDigits(0L) + hex.toHexDigits(serial));
      case "hex" ->
          ClientOrderId.of(hex.toHexDigits(random.nextLong()) + hex.toHexDigits(random.nextLong()));
      default -> throw new IllegalArgumentException("unknown scheme " + scheme);
    };
  }

  private static OrderRequest createOrder(ClientOrderId id) {
    OrderRequest order = new OrderRequest().setFirm(1).setPrice(100).setQuantity(10);
    order.getClientOrderId().copyFrom(id);
    return order;
  }
}
