package com.rivanne.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.CancelCause;
import com.rivanne.protocol.MarketEvent;
import com.rivanne.protocol.OrderStatus;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import com.rivanne.protocol.Side;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The codes that released clients can decode. Never extend these lists: a new code needs a new
 * schema version, and a replacement in {@link EarlierSchemas}.
 */
class EarlierSchemasTest {
  // By schema version, as the first release with that version knows them.
  private static final List<List<Integer>> REASON_CODES =
      List.of(
          listReasonCodes(20, 70, 40, 96, 97, 112),
          listReasonCodes(21, 70, 40, 41, 96, 97, 112),
          listReasonCodes(26, 71, 30, 40, 41, 96, 97, 112, 113));
  private static final int LAST_CANCEL_CAUSE_OF_VERSION_1 = 8;

  @ParameterizedTest
  @EnumSource
  void shouldSendKnownReasonWithSameStatus(Reason reason) {
    for (int version = 0; version < REASON_CODES.size(); version++) {
      Reason converted = EarlierSchemas.convertReason(reason, version);
      QueryResult result = convertMatch(reason, CancelCause.NONE, version);

      assertThat(converted.getCode()).as("version " + version).isIn(REASON_CODES.get(version));
      assertThat(converted.getStatus()).isEqualTo(reason.getStatus());
      assertThat(result.reason()).isEqualTo(converted);
      assertThat(result.matches().getFirst().reason()).isEqualTo(converted);
    }
  }

  /** Version 0 reads no cause in a query's result. */
  @ParameterizedTest
  @EnumSource
  void shouldSendKnownCancelCause(CancelCause cause) {
    OrderTerms terms = convertMatch(Reason.NONE, cause, 1).matches().getFirst().terms();

    assertThat(terms).isNotNull();
    assertThat(terms.cancelCause().getCode()).isLessThanOrEqualTo(LAST_CANCEL_CAUSE_OF_VERSION_1);
  }

  @Test
  void shouldAddNoCodeToReleasedVersion2() {
    assertThat(CancelCause.values()).hasSize(10);
    assertThat(OrderStatus.values()).hasSize(4);
    assertThat(ReportKind.values()).hasSize(4);
    assertThat(SessionError.Code.values()).hasSize(8);
    assertThat(MarketEvent.Kind.values()).hasSize(11);
  }

  private static QueryResult convertMatch(Reason reason, CancelCause cause, int version) {
    var terms = new OrderTerms(Side.BUY, 1, 0, 0, cause);
    var match = new QueryResult.Match(0, 1, OrderStatus.CANCELLED, reason, 0, 1, terms, null);
    return EarlierSchemas.convertQueryResult(new QueryResult(1, reason, List.of(match)), version);
  }

  private static List<Integer> listReasonCodes(int lastRejection, int lastBusy, int... others) {
    IntStream ranges =
        IntStream.concat(
            IntStream.rangeClosed(0, lastRejection), IntStream.rangeClosed(64, lastBusy));
    return IntStream.concat(ranges, IntStream.of(others)).boxed().toList();
  }
}
