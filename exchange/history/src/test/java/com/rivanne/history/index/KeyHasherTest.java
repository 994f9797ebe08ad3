package com.rivanne.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ClientOrderId;
import org.junit.jupiter.api.Test;

class KeyHasherTest {
  /** The expected values come from CPython's SipHash-1-3 with a key of zero. */
  @Test
  void shouldComputeSipHash() {
    KeyHasher hasher = new KeyHasher(new HashKey(0, 0));

    assertThat(hasher.hashRequestKey(1, 2, ClientOrderId.of(3))).isEqualTo(0xA02DB52C2CL);
    assertThat(hasher.hashRequestKey(1, 2, ClientOrderId.of("order-000001")))
        .isEqualTo(0x982807541CL);
    long[] words = new long[1 + ClientOrderId.TEXT_WORD_COUNT];
    ClientOrderId.of("order-000001").copyTextWords(words, 1);
    assertThat(hasher.hashTextKey(KeyHasher.getScope(1, 2), words, 1, 2)).isEqualTo(0x982807541CL);
  }
}
