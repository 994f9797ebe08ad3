package com.rivanne.history.column;

import com.rivanne.protocol.ClientOrderId;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * Creates UUIDs of each form, and texts that share a prefix with the last one or almost are one.
 */
public final class RandomUuids {
  private final SplittableRandom random;
  private String previousText = "";

  public RandomUuids(long seed) {
    random = new SplittableRandom(seed);
  }

  public ClientOrderId createId() {
    String text = new UUID(random.nextLong(), random.nextLong()).toString();
    text = random.nextBoolean() ? text : text.replace("-", "");
    text = random.nextBoolean() ? text : text.toUpperCase(Locale.ROOT);
    int index = random.nextInt(text.length());
    previousText =
        switch (random.nextInt(4)) {
          case 0 ->
              previousText.substring(0, Math.min(index, previousText.length()))
                  + text.substring(index);
          case 1 ->
              text.substring(0, index)
                  + (char) random.nextInt(' ', '~')
                  + text.substring(index + 1);
          default -> text;
        };
    return ClientOrderId.of(previousText);
  }
}
