package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class InFlightKeysTest {
  @Property(tries = 10, seed = "1")
  void shouldAgreeWithAMapWhileGrowingAndShrinking(@ForAll long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    InFlightKeys keys = new InFlightKeys();
    Map<Long, Long> numbersByHash = new HashMap<>();
    long releasedCount = 0;
    for (int step = 0; step < 30_000; step++) {
      // Few low bits make long probe sequences.
      long hash = (random.nextLong(40) << 30) | (random.nextLong(300) << 1);
      long number = numbersByHash.getOrDefault(hash, 0L);
      assertThat(keys.getAge(hash))
          .isEqualTo(
              number > releasedCount ? keys.getAddedCount() - number : InFlightKeys.NOT_IN_FLIGHT);
      keys.addKey(hash);
      numbersByHash.put(hash, keys.getAddedCount());
      if (random.nextInt(step / 3000 % 2 == 0 ? 1000 : 4) == 0) {
        releasedCount = random.nextLong(releasedCount, keys.getAddedCount() + 1);
        keys.releaseKeys(releasedCount);
      }
    }
  }
}
