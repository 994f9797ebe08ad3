package com.rivanne.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PagedEntriesTest {
  private final SplittableRandom random = new SplittableRandom(7);
  private final List<Entry> expected = new ArrayList<>();
  private long baseIndex = 41;
  private final PagedEntries entries = new PagedEntries(baseIndex + 1);

  @Test
  void shouldEqualAListThroughAppendsTruncationsAndReleases() {
    for (int step = 0; step < 600; step++) {
      int count = random.nextInt(expected.size() + 1);
      switch (random.nextInt(4)) {
        case 0 -> {
          expected.subList(count, expected.size()).clear();
          entries.truncateAfter(baseIndex + count);
        }
        case 1 -> {
          expected.subList(0, count).clear();
          baseIndex += count;
          entries.releaseThrough(baseIndex);
        }
        default -> appendEntries(step);
      }
      assertSameEntries();
    }
  }

  private void appendEntries(long term) {
    for (int remaining = random.nextInt(60); remaining > 0; remaining--) {
      byte[] payload = new byte[random.nextInt(random.nextInt(200) == 0 ? 1_500_000 : 300)];
      random.nextBytes(payload);
      var entry =
          new Entry(term, payload.length == 0 ? EntryType.NO_OP : EntryType.COMMAND, payload);
      expected.add(entry);
      entries.appendEntry(entry);
    }
  }

  private void assertSameEntries() {
    long index = baseIndex;
    long logBytes = entries.getLogBytesThrough(baseIndex);
    for (Entry entry : expected) {
      index++;
      logBytes += entry.length() + 16;
      assertThat(entries.getEntry(index).copyPayload()).isEqualTo(entry.copyPayload());
      assertThat(entries.getEntry(index).type()).isEqualTo(entry.type());
      assertThat(entries.getTerm(index)).isEqualTo(entry.term());
      assertThat(entries.getLogBytesThrough(index)).isEqualTo(logBytes);
    }
    assertThat(entries.getLastIndex()).isEqualTo(index);
  }
}
