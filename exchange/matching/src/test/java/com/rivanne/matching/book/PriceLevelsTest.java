package com.rivanne.matching.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class PriceLevelsTest {
  private static final int STEP_COUNT = 3000;

  /** Prices drift and jump, so that levels move between the window and the tree in every way. */
  @Property(tries = 165, seed = "4")
  void shouldAgreeWithSortedMap(
      @ForAll long seed,
      @ForAll @IntRange(max = 1) int side,
      @ForAll @LongRange(min = 1, max = 100_000) long tickSize) {
    SplittableRandom random = new SplittableRandom(seed);
    compareWithSortedMap(random, side, tickSize, 1 << random.nextInt(2, 13), 300);
  }

  /** Enough levels accumulate for the largest window. */
  @Property(tries = 10, seed = "6")
  void shouldAgreeWithSortedMapInAWideBook(@ForAll long seed, @ForAll @IntRange(max = 1) int side) {
    compareWithSortedMap(new SplittableRandom(seed), side, 100, 16_384, 2000);
  }

  /** Levels are mostly added and mostly removed in turn, for {@code phaseStepCount} steps. */
  private static void compareWithSortedMap(
      SplittableRandom random, int side, long tickSize, int spreadTicks, int phaseStepCount) {
    PriceLevels levels = new OrderBook(new OrderStore(1), tickSize);
    NavigableMap<Long, Long> expected = new TreeMap<>();
    long centerTicks = side == 0 ? 50_000 : -50_000;
    for (int step = 0; step < STEP_COUNT; step++) {
      centerTicks += random.nextInt(40) == 0 ? random.nextInt(-80, 81) : random.nextInt(-1, 2);
      long rank = tickSize * (centerTicks + random.nextInt(spreadTicks));
      int addPercent = step / phaseStepCount % 2 == 0 ? 75 : 30;
      if (expected.isEmpty() || random.nextInt(100) < addPercent) {
        addQuantity(levels, side, rank, random.nextLong(1, 9), expected);
      } else if (random.nextBoolean()) {
        int level = levels.getBestLevel(side);
        long quantity = levels.takeQuantity(level, random.nextLong(1, 30));
        if (expected.remove(expected.lastKey(), quantity)) {
          levels.removeBestLevel(side, level);
        } else {
          recordReduction(levels, side, level, expected.lastKey(), quantity, expected);
        }
      } else {
        long target = Objects.requireNonNullElse(expected.floorKey(rank), expected.firstKey());
        long quantity = Math.min(random.nextLong(1, 30), expected.getOrDefault(target, 0L));
        int level = levels.subtractQuantity(side, target, quantity);
        recordReduction(levels, side, level, target, quantity, expected);
      }
      assertThat(levels.getBestRank(side))
          .isEqualTo(expected.isEmpty() ? LevelTree.NO_RANK : expected.lastKey());
      if (step % 20 == 0) {
        verifyQueries(levels, side, rank + random.nextInt(2), expected);
      }
    }
    assertThat(levels.getBestRank(side ^ 1)).isEqualTo(LevelTree.NO_RANK);
  }

  @Property(tries = 2000, seed = "5")
  void shouldAcceptExactlyTheMultiplesOfTheTickSize(
      @ForAll @LongRange(min = 1, max = 10_000_000) long tickSize,
      @ForAll @LongRange(max = 1_000_000) long tickCount,
      @ForAll @LongRange(max = 300) long remainder) {
    long price = tickCount * tickSize + remainder;

    assertThat(new OrderBook(new OrderStore(1), tickSize).isOnTick(price))
        .isEqualTo(price % tickSize == 0);
  }

  /** Each level's queue word is its rank. */
  private static void addQuantity(
      PriceLevels levels, int side, long rank, long quantity, Map<Long, Long> expected) {
    int level = levels.addQuantity(side, rank, quantity);
    assertThat(levels.getQueue(level))
        .isEqualTo(expected.containsKey(rank) ? rank : LevelTree.EMPTY_QUEUE);
    assertThat(levels.getQuantity(level)).isEqualTo(expected.merge(rank, quantity, Long::sum));
    levels.setQueue(side, level, rank);
  }

  private static void recordReduction(
      PriceLevels levels, int side, int level, long rank, long quantity, Map<Long, Long> expected) {
    long remainingQuantity = expected.merge(rank, -quantity, Long::sum);
    assertThat(levels.getQuantity(level)).isEqualTo(remainingQuantity);
    assertThat(levels.getQueue(level)).isEqualTo(rank);
    levels.shortenQueue(side, level, expected.remove(rank, 0L) ? LevelTree.EMPTY_QUEUE : rank);
  }

  private static void verifyQueries(
      PriceLevels levels, int side, long rank, NavigableMap<Long, Long> expected) {
    long quantity = expected.tailMap(rank).values().stream().mapToLong(Long::longValue).sum();
    assertThat(levels.sumQuantity(side, rank, Long.MAX_VALUE)).isEqualTo(quantity);
    assertThat(levels.sumQuantity(side, rank, 20)).isBetween(Math.min(20, quantity), quantity);
    List<Map.Entry<Long, Long>> visited = new ArrayList<>();
    levels.visitLevelsFrom(
        side, rank, (price, size) -> visited.add(Map.entry(side == 0 ? price : -price, size)));
    assertThat(visited)
        .isEqualTo(List.copyOf(expected.headMap(rank, true).descendingMap().entrySet()));
    long lowerQueue = LevelTree.EMPTY_QUEUE;
    for (long levelRank : expected.keySet()) {
      assertThat(levels.findQueueBelow(side, levelRank)).isEqualTo(lowerQueue);
      lowerQueue = levelRank;
    }
  }
}
