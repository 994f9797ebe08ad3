package com.rivanne.protocol.wire;

import java.nio.charset.StandardCharsets;

/**
 * Stores {@code value} under a credential's {@code name} if the stored version is {@code
 * expectedVersion}. The answer is a {@link Checkpoint}.
 */
public record SwapCheckpoint(String name, long expectedVersion, byte[] value) {
  /** An expected version that never matches. */
  public static final long READ_ONLY = -1;

  public static final int MAX_NAME_BYTES = 254;
  public static final int MAX_VALUE_BYTES = 16 << 10;

  public SwapCheckpoint {
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_NAME_BYTES
        || value.length > MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "name exceeds " + MAX_NAME_BYTES + " bytes, or value exceeds " + MAX_VALUE_BYTES);
    }
  }
}
