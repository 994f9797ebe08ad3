package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LocationTableTest {
  private static final long MAX_LOCATION = (1L << LocationTable.LOCATION_BITS) - 2;

  private final LocationTable table = new LocationTable();

  @Test
  void shouldKeepTheLastLocationOfEachHashInAtMost22Bytes() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Long> expected = new HashMap<>();
    long[] hashes = random.longs(100_000, 0, Long.MAX_VALUE).toArray();
    for (int index = 0; index < 2 * hashes.length; index++) {
      long hash = hashes[index < hashes.length ? index : random.nextInt(hashes.length)];
      long location = random.nextLong(MAX_LOCATION + 1);
      table.setLocation(hash, location);
      expected.put((int) hash, location);
      assertThat(table.getByteCount()).isLessThanOrEqualTo(22L * expected.size());
    }

    assertThat(table.getByteCount()).isGreaterThan(10L * expected.size());
    for (long hash : hashes) {
      assertThat(table.getLocation(hash)).isEqualTo(expected.get((int) hash));
      assertThat(table.getLocation(~hash))
          .isEqualTo(expected.getOrDefault((int) ~hash, LocationTable.NO_LOCATION));
    }
  }

  @Test
  void shouldHoldTheExtremeHashesAndLocations() {
    assertThat(table.getLocation(0)).isEqualTo(LocationTable.NO_LOCATION);

    table.setLocation(0, 0);
    table.setLocation(Long.MAX_VALUE, MAX_LOCATION);

    assertThat(table.getLocation(0)).isZero();
    assertThat(table.getLocation(Long.MAX_VALUE)).isEqualTo(MAX_LOCATION);
  }
}
