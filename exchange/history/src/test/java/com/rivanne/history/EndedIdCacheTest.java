package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.history.index.KeyHasher;
import com.rivanne.history.index.MemoryKeyHasher;
import com.rivanne.protocol.ClientOrderId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndedIdCacheTest {
  private static final MemoryKeyHasher HASHER = new KeyHasher(1).getMemoryHasher();
  private static final List<ClientOrderId> IDS =
      Stream.of(
              "7", "007", "65", "A", "AAAAAAAA", "AAAAAAAAA", "A".repeat(40), "A".repeat(39) + "B")
          .map(ClientOrderId::of)
          .toList();
  private static final int IDS_PER_SECOND = 10_000;
  private static final long ID_INTERVAL_US = 1_000_000 / IDS_PER_SECOND;

  @Test
  void shouldMatchOnlyTheWholeKey() {
    // Of the 40 buckets and filter bits, each pair of keys shares one under some of these seeds.
    for (int seed = 0; seed < 200; seed++) {
      for (ClientOrderId id : IDS) {
        EndedIdCache cache = createCache(new MemoryBudget(0));
        cache.disable();
        cache.enable(new KeyHasher(seed).getMemoryHasher());
        cache.addId(2, 3, id);

        // The first round scans the key, and the second finds it linked.
        for (int round = 0; round < 2; round++) {
          assertThat(cache.containsId(3, 3, id)).isFalse();
          assertThat(cache.containsId(2, 2, id)).isFalse();
          assertThat(IDS.stream().filter(other -> cache.containsId(2, 3, other)))
              .containsExactly(id);
          addIds(cache, 8);
        }
      }
    }
  }

  @Test
  void shouldKeepEveryIdOfTheRetentionPeriodAndDropOlderOnes() {
    EndedIdCache cache = createCache(new MemoryBudget(Long.MAX_VALUE));
    int idCount = 30 * IDS_PER_SECOND;
    int firstRetained = idCount - (int) (EndedIdCache.RETENTION_US / ID_INTERVAL_US);

    addIds(cache, idCount);

    assertThat(countCachedIds(cache, firstRetained, idCount)).isEqualTo(idCount - firstRetained);
    assertThat(countCachedIds(cache, 0, firstRetained - 4 * IDS_PER_SECOND)).isZero();
  }

  @Test
  void shouldAnswerLookupsThatAlternateWithAdditions() {
    // The lookups meet keys that are linked, and keys of an incomplete group.
    for (int lookupInterval : new int[] {1, 7, 300, 5000}) {
      EndedIdCache cache = createCache(new MemoryBudget(Long.MAX_VALUE));
      for (int count = lookupInterval; count <= 2 * IDS_PER_SECOND; count += lookupInterval) {
        for (int index = count - lookupInterval; index < count; index++) {
          cache.addId(1, 0, createId(index));
        }

        assertThat(cache.containsId(1, 0, createId(count - 1))).isTrue();
        assertThat(cache.containsId(1, 0, createId(count / 2))).isTrue();
        assertThat(countCachedIds(cache, count, count + 5)).isZero();
      }
    }
  }

  @Test
  void shouldKeepTheLatestIdsWithinTheBudget() {
    int limitBytes = 200_000;
    EndedIdCache cache = createCache(new MemoryBudget(limitBytes));
    int idCount = 10 * IDS_PER_SECOND;

    addIds(cache, idCount);

    assertThat(cache.getByteCount()).isLessThan(3L * limitBytes);
    assertThat(countCachedIds(cache, idCount - 2000, idCount)).isEqualTo(2000);
  }

  @Test
  void shouldKeepTheIdsThatAGrowingBacklogNamesBeyondTheRetentionAndTheBudget() {
    EndedIdCache cache = createCache(new MemoryBudget(200_000, Long.MAX_VALUE));
    int idCount = 60 * IDS_PER_SECOND;

    assertThat(countBacklogMisses(cache, idCount)).isZero();

    long backlogByteCount = cache.getByteCount();
    addIds(cache, idCount, idCount + 20 * IDS_PER_SECOND);

    assertThat(countCachedIds(cache, 0, idCount)).isZero();
    assertThat(cache.getByteCount()).isLessThan(backlogByteCount / 2);
  }

  @Test
  void shouldDropIdsInUseBeyondTheReserve() {
    int reserveBytes = 1_000_000;
    EndedIdCache cache = createCache(new MemoryBudget(200_000, reserveBytes));

    assertThat(countBacklogMisses(cache, 60 * IDS_PER_SECOND)).isPositive();
    assertThat(cache.getByteCount()).isLessThan(2L * reserveBytes);
  }

  @Test
  void shouldShrinkWithoutNewIdsWhenItsBudgetFalls() {
    MemoryBudget budget = new MemoryBudget(Long.MAX_VALUE);
    EndedIdCache cache = createCache(budget);
    addIds(cache, 10 * IDS_PER_SECOND);
    assertThat(cache.getByteCount()).isGreaterThan(1_000_000);

    budget.setLimits(1000, 1000);
    for (int stepCount = 0; stepCount < 100; stepCount++) {
      cache.trimGenerations();
    }

    assertThat(budget.getUsedBytes()).isEqualTo(cache.getByteCount()).isLessThanOrEqualTo(1000);
  }

  @Test
  void shouldTakeItsIdsAndTheirMemoryToAnotherBudget() {
    MemoryBudget first = new MemoryBudget(0);
    MemoryBudget second = new MemoryBudget(0);
    EndedIdCache cache = createCache(first);
    addIds(cache, 1);

    cache.setBudget(second);

    assertThat(countCachedIds(cache, 0, 1)).isOne();
    assertThat(first.isExceeded()).isFalse();
    assertThat(second.isExceeded()).isTrue();

    cache.disable();

    assertThat(countCachedIds(cache, 0, 1)).isZero();
    assertThat(second.isExceeded()).isFalse();
  }

  private static EndedIdCache createCache(MemoryBudget budget) {
    EndedIdCache cache = new EndedIdCache(HASHER, budget, 16);
    cache.enable(HASHER);
    return cache;
  }

  /** Adds IDs while cancels name the one that was added at a quarter of the elapsed time. */
  private static int countBacklogMisses(EndedIdCache cache, int idCount) {
    int missCount = 0;
    for (int index = 0; index < idCount; index++) {
      addIds(cache, index, index + 1);
      missCount += cache.containsId(1, 0, createId(index / 4)) ? 0 : 1;
    }
    return missCount;
  }

  private static void addIds(EndedIdCache cache, int idCount) {
    addIds(cache, 0, idCount);
  }

  private static void addIds(EndedIdCache cache, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      cache.setTime(index * ID_INTERVAL_US);
      cache.addId(1, 0, createId(index));
    }
  }

  private static long countCachedIds(EndedIdCache cache, int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .filter(index -> cache.containsId(1, 0, createId(index)))
        .count();
  }

  private static ClientOrderId createId(int index) {
    return ClientOrderId.of("x".repeat(index % 3 * 9) + (index + 1));
  }
}
