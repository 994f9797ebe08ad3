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
    Map<Long, Long> usersByHash = new HashMap<>();
    Map<Long, Long> carriersByHash = new HashMap<>();
    long releasedCount = 0;
    for (int step = 0; step < 30_000; step++) {
      long number = step / 2 + 1L;
      // Few low bits make long probe sequences. The two keys of a request differ.
      long hash = (random.nextLong(20) << 35) | ((step % 2L) << 30) | (random.nextLong(300) << 1);
      boolean live = usersByHash.getOrDefault(hash, 0L) > releasedCount;
      assertThat(keys.getUser(hash)).isEqualTo(live ? usersByHash.get(hash) : 0);
      assertThat(keys.getCarrier(hash)).isEqualTo(live ? carriersByHash.get(hash) : 0);
      usersByHash.put(hash, number);
      carriersByHash.put(hash, random.nextBoolean() ? random.nextLong(number + 1) : 0);
      keys.addKey(hash, number, carriersByHash.get(hash));
      if (step % 2 == 1 && random.nextInt(step / 3000 % 2 == 0 ? 500 : 2) == 0) {
        releasedCount = random.nextLong(releasedCount, number + 1);
        keys.releaseRequests(releasedCount, number);
      }
    }
  }
}
