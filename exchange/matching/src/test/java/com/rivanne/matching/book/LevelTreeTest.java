package com.rivanne.matching.book;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LevelTreeTest {
  private static final int STEPS_PER_PHASE = 12_000;

  /** Grows the tree to three layers and drains it, twice, with ranks that drift by step. */
  @Property(tries = 10, seed = "2")
  void shouldAgreeWithSortedMap(@ForAll long seed, @ForAll @IntRange(min = -9, max = 9) int drift) {
    SplittableRandom random = new SplittableRandom(seed);
    LevelTree tree = new LevelTree(new LevelMemory());
    NavigableMap<Long, Long> expected = new TreeMap<>();
    for (int step = 0; step < 4 * STEPS_PER_PHASE; step++) {
      int addPercent = step / STEPS_PER_PHASE % 2 == 0 ? 80 : 15;
      long rank = (long) drift * step + random.nextInt(-10_000, 10_000);
      if (expected.isEmpty() || random.nextInt(100) < addPercent) {
        long quantity = random.nextLong(1, 1000);
        tree.addQuantity(rank, quantity);
        assertThat(tree.getSelectedQueue())
            .isEqualTo(expected.containsKey(rank) ? rank : LevelTree.EMPTY_QUEUE);
        tree.setSelectedQueue(rank);
        expected.merge(rank, quantity, Long::sum);
      } else {
        long target = random.nextLong(expected.firstKey(), expected.lastKey() + 100);
        long removedRank =
            Objects.requireNonNullElse(expected.ceilingKey(target), expected.lastKey());
        tree.subtractQuantity(removedRank, expected.remove(removedRank));
        assertThat(tree.getSelectedQueue()).isEqualTo(removedRank);
        tree.removeSelectedLevel();
      }
      assertThat(tree.getBestRank())
          .isEqualTo(expected.isEmpty() ? LevelTree.NO_RANK : expected.lastKey());
      if (step % 50 == 0 && !expected.isEmpty()) {
        long minRank = random.nextLong(expected.firstKey() - 10, expected.lastKey() + 10);
        assertThat(tree.takeBestQuantity()).isEqualTo(expected.pollLastEntry().getValue());
        tree.removeSelectedLevel();
        assertThat(tree.sumQuantity(minRank))
            .isEqualTo(
                expected.tailMap(minRank).values().stream().mapToLong(Long::longValue).sum());
      }
    }
  }
}
