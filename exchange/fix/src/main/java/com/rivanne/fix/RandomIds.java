package com.rivanne.fix;

import java.util.Base64;
import java.util.random.RandomGenerator;

/** Creates the client order IDs of the gateway's own cancels. */
final class RandomIds {
  private static final int RANDOM_ID_BYTES = 6;

  private RandomIds() {}

  static String createId(RandomGenerator random) {
    byte[] randomBytes = new byte[RANDOM_ID_BYTES];
    random.nextBytes(randomBytes);
    return "!" + Base64.getUrlEncoder().encodeToString(randomBytes);
  }
}
