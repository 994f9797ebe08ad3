package com.rivanne.collections;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ClientOrderIdPoolTest {
  @Test
  void shouldStoreAndOrderTextWordsAsIds() {
    RandomGenerator random = new SplittableRandom(1);
    ClientOrderIdPool pool = new ClientOrderIdPool();
    ClientOrderId storedId = ClientOrderId.of("a");
    long reference = pool.storeId(storedId);
    long[] words = new long[ClientOrderId.TEXT_WORD_COUNT];
    for (int step = 0; step < 20_000; step++) {
      int length = random.nextBoolean() ? storedId.getTextLength() : random.nextInt(1, 41);
      StringBuilder text = new StringBuilder("a".repeat(length));
      text.setCharAt(random.nextInt(length), " ab~".charAt(random.nextInt(4)));
      ClientOrderId id = ClientOrderId.of(text);
      id.copyTextWords(words, 0);
      int wordCount = Math.ceilDiv(length, Long.BYTES);

      assertThat(Integer.signum(pool.compareText(words, 0, wordCount, reference)))
          .as("'%s' against '%s'", id, storedId)
          .isEqualTo(Integer.signum(id.compareTo(storedId)));
      reference = pool.storeText(words, 0, wordCount, reference);
      assertThat(pool.loadId(reference, storedId)).isEqualTo(id);
    }
  }
}
