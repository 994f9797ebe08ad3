package com.rivanne.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.Reason;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MassCancelResultTest {
  @ParameterizedTest
  @CsvSource({
    "NONE, NONE, NONE",
    "NONE, NO_LEADER, TIMEOUT",
    "TIMEOUT, GATEWAY_QUEUE_FULL, TIMEOUT",
    "GATEWAY_QUEUE_FULL, NO_LEADER, NO_LEADER",
    "NONE, DUPLICATE_CLIENT_ORDER_ID, PARTIALLY_EXECUTED",
    "NONE, TRADING_DAY_NOT_OPEN, PARTIALLY_EXECUTED",
    "PARTIALLY_EXECUTED, UNKNOWN_FIRM, PARTIALLY_EXECUTED",
    "PARTIALLY_EXECUTED, NONE, PARTIALLY_EXECUTED",
    "PARTIALLY_EXECUTED, NO_LEADER, TIMEOUT",
    "UNKNOWN_FIRM, UNKNOWN_FIRM, UNKNOWN_FIRM"
  })
  void shouldReportARefusalOrRejectionOnlyIfNoShardDidAnything(
      Reason first, Reason second, Reason expected) {
    MassCancel request = MassCancel.forFirm(1, "all");
    var left = new MassCancelResult(request, first, 0);
    var right = new MassCancelResult(request, second, 0);

    assertThat(List.of(left.mergeWith(right), right.mergeWith(left)))
        .map(MassCancelResult::reason)
        .containsOnly(expected);
  }
}
