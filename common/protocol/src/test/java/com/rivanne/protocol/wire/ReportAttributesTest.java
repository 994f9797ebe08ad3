package com.rivanne.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ReportAttributesTest {
  @ParameterizedTest
  @EnumSource
  void shouldKeepEveryCancelCause(CancelCause cause) {
    ExecutionReport sent =
        new ExecutionReport()
            .setKind(ReportKind.CANCELLED)
            .setSide(Side.SELL)
            .setCancelCause(cause);

    ExecutionReport received =
        new ExecutionReport().setAttributes((byte) sent.getAttributes() & 0xFF);

    assertThat(received).hasToString(sent.toString());
  }
}
