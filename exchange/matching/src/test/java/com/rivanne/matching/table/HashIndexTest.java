package com.rivanne.matching.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.BitSet;
import java.util.SplittableRandom;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class HashIndexTest {
  private static final int RECORD_COUNT = 300;

  @Property(tries = 30, seed = "1")
  void shouldFindExactlyTheIndexedRecordsDespiteCollisions(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    // Hashes near zero repeat, and wrap around the end of the segment.
    int[] hashes = random.ints(RECORD_COUNT, -60, 60).toArray();
    HashIndex index = new HashIndex();
    BitSet indexed = new BitSet();
    for (int step = 0; step < 3000; step++) {
      int record = random.nextInt(1, RECORD_COUNT);
      if (indexed.get(record)) {
        assertThat(hasEntry(index, hashes[record], record)).isTrue();
        index.removeEntry(hashes[record], record);
      } else {
        index.addEntry(hashes[record], record);
      }
      indexed.flip(record);
    }
    flushUpdates(index);
    for (int record = 1; record < RECORD_COUNT; record++) {
      assertThat(hasEntry(index, hashes[record], record)).isEqualTo(indexed.get(record));
    }
  }

  @Example
  void shouldKeepEveryEntryWhenSegmentsSplitUnevenly() {
    SplittableRandom random = new SplittableRandom(3);
    // Skewed toward zero, so that prefixes of several lengths coexist.
    int[] hashes = random.ints(300_000).map(hash -> hash >>> random.nextInt(4)).toArray();
    HashIndex index = new HashIndex();
    for (int record = 1; record < hashes.length; record++) {
      index.addEntry(hashes[record], record);
    }

    for (int record = 1; record < hashes.length; record++) {
      assertThat(hasEntry(index, hashes[record], record)).isTrue();
      index.removeEntry(hashes[record], record);
    }
  }

  @Example
  void shouldFailToRemoveAnAbsentEntry() {
    HashIndex index = new HashIndex();
    index.removeEntry(5, 1);

    assertThatIllegalStateException().isThrownBy(() -> flushUpdates(index));
  }

  private static boolean hasEntry(HashIndex index, int hash, int record) {
    return index.findEntry(hash, candidate -> candidate == record) == record;
  }

  /** Adds enough unrelated entries to overflow the table of recent entries and the buffers. */
  private static void flushUpdates(HashIndex index) {
    for (int record = RECORD_COUNT; record < 4 * RECORD_COUNT; record++) {
      index.addEntry(record, record);
    }
  }
}
