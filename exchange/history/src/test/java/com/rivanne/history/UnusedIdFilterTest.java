package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The firm uses the IDs with an even index. */
class UnusedIdFilterTest {
  private static final int GENERATION_KEY_COUNT = 256;

  private final FirmIdTable highestIds = new FirmIdTable();
  private final UnusedIdFilter filter = createFilter(new MemoryBudget(Long.MAX_VALUE));
  private String idPrefix = "";
  private int endIndex;

  @ParameterizedTest
  @ValueSource(strings = {"", "text-"})
  void shouldExcludeRecentGapsButNoUsedId(String prefix) {
    idPrefix = prefix;
    addIds(GENERATION_KEY_COUNT);
    filter.recordMiss();
    addIds(4 * GENERATION_KEY_COUNT);

    for (int round = 0; round < 60; round++) {
      addIds(37);

      assertThat(countExcludedIds(0, endIndex / 2)).isZero();
      assertThat(
              countExcludedIds(endIndex + 1 - 8 * GENERATION_KEY_COUNT, 4 * GENERATION_KEY_COUNT))
          .isGreaterThan(4 * GENERATION_KEY_COUNT * 98 / 100);
    }
  }

  @Test
  void shouldBeEnabledOnlyFromAMissUntilItIsIdle() {
    addIds(10);
    assertThat(countExcludedIds(1, 10)).isZero();

    filter.recordMiss();
    addIds(10);
    filter.setTime(9_000_000);
    assertThat(countExcludedIds(21, 10)).isEqualTo(10);

    filter.setTime(20_000_000);
    assertThat(countExcludedIds(21, 10)).isZero();
  }

  @Test
  void shouldKeepOnlyTheGenerationsThatFitIntoItsBudget() {
    filter.recordMiss();
    addIds(4 * GENERATION_KEY_COUNT);
    filter.setBudget(new MemoryBudget(0));
    addIds(GENERATION_KEY_COUNT + 10);

    assertThat(countExcludedIds(0, endIndex / 2)).isZero();
    assertThat(countExcludedIds(1, 5 * GENERATION_KEY_COUNT - 1)).isZero();
    assertThat(countExcludedIds(endIndex - 19, 10)).isEqualTo(10);
  }

  @Test
  void shouldStayDisabledUntilAnotherShardReturnsTheBudget() {
    var budget = new MemoryBudget(0);
    UnusedIdFilter otherFilter = createFilter(budget);
    filter.setBudget(budget);
    otherFilter.recordMiss();

    filter.recordMiss();
    assertThat(filter.isEnabled()).isFalse();

    otherFilter.disable();
    filter.recordMiss();
    assertThat(filter.isEnabled()).isTrue();
  }

  private UnusedIdFilter createFilter(MemoryBudget budget) {
    return new UnusedIdFilter(
        new KeyHasher(1)::getMemoryHasher, highestIds::captureCopy, budget, GENERATION_KEY_COUNT);
  }

  private void addIds(int idCount) {
    for (int count = 0; count < idCount; count++, endIndex += 2) {
      OrderRequest request = createRequest(endIndex);
      ClientOrderId id = request.getClientOrderId();
      highestIds.setId(FirmIdTable.getCounter(request.getFirm(), id), id);
      filter.addId(request, id);
    }
  }

  /** Looks up every second ID from {@code firstIndex} on. */
  private long countExcludedIds(int firstIndex, int idCount) {
    return IntStream.range(0, idCount)
        .mapToObj(count -> createRequest(firstIndex + 2 * count))
        .filter(request -> filter.excludesId(request, request.getClientOrderId()))
        .count();
  }

  private OrderRequest createRequest(int index) {
    OrderRequest request = new OrderRequest().setFirm(1);
    request.getClientOrderId().copyFrom(ClientOrderId.of(idPrefix + (100_000 + index)));
    return request;
  }
}
