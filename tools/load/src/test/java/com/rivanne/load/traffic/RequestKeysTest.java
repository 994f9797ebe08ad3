package com.rivanne.load.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.load.workload.Flow.IdScheme;
import com.rivanne.protocol.ClientOrderId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RequestKeysTest {
  private static final int FIRM = 7;

  private final RequestKeys keys = new RequestKeys(FIRM);
  private final ClientOrderId id = new ClientOrderId();

  @ParameterizedTest
  @EnumSource
  void shouldParseItsOwnIds(IdScheme scheme) {
    keys.setFirstEpoch(1);
    for (long counter = 1; counter < 1L << 40; counter += counter / 16 + 1) {
      long key = keys.issueKey(RequestKeys.packSender(FIRM, scheme), counter);
      keys.formatId(key, id);

      assertThat(keys.parseId(FIRM, id)).isEqualTo(key);
    }
  }

  @Test
  void shouldFormatPrefixedIdsInHexadecimal() {
    for (long counter = 1; counter < 1L << 40; counter += counter / 16 + 1) {
      keys.formatId(keys.issueKey(RequestKeys.packSender(FIRM, IdScheme.PREFIXED), counter), id);

      assertThat(id).hasToString("ORD-%016x", counter);
    }
  }
}
