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
    // Hashes near zero repeat, share two segments, and wrap around the end of one.
    int[] hashes = random.ints(RECORD_COUNT, -60, 60).toArray();
    HashIndex index = new HashIndex();
    BitSet indexed = new BitSet();
    for (int step = 0; step < 3000; step++) {
      int record = random.nextInt(RECORD_COUNT);
      assertThat(index.findEntry(hashes[record], candidate -> candidate == record))
          .isEqualTo(indexed.get(record) ? record : RecordPool.NONE);
      if (indexed.get(record)) {
        index.removeEntry(hashes[record], record);
      } else {
        index.addEntry(hashes[record], record);
      }
      indexed.flip(record);
    }
  }

  @Example
  void shouldFailToRemoveAnAbsentEntry() {
    assertThatIllegalStateException().isThrownBy(() -> new HashIndex().removeEntry(5, 0));
  }
}
