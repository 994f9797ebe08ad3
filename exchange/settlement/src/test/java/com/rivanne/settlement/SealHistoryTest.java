package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ledger.FillRange;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SealHistoryTest {
  private final SealHistory history = new SealHistory(0, FillTotals.NONE);

  @Test
  void shouldReturnEachDeltaOnceFromOverlappingReports() {
    assertThat(history.mergeReport(7, createReport(0, 5, 0))).containsOnlyKeys(1L);
    assertThat(history.mergeReport(7, createReport(0, 5))).isEmpty();

    Map<Long, FillRange> ranges = history.mergeReport(7, createReport(1, 5, 0, 6, 0));

    assertThat(ranges).containsOnlyKeys(3L);
    assertThat(ranges.get(3L).firstFillNumber()).isEqualTo(2);
    assertThat(history.getSealedEpoch()).isEqualTo(4);
  }

  @Test
  void shouldRaiseAlarmOnSecondDigest() {
    history.mergeReport(7, createReport(0, 5));

    assertDivergence(createReport(0, 6));
  }

  @Test
  void shouldRaiseAlarmOnFillInAnotherEpoch() {
    history.mergeReport(7, createReport(0, 0, 5, 0));

    assertDivergence(createReport(0, 5, 0, 0));
    assertDivergence(createReport(0, 0, 0, 5));
  }

  @Test
  void shouldRaiseAlarmOnDifferenceInDiscardedEpochs() {
    history.mergeReport(7, createReport(0, 5, 0, 0));
    history.discardBefore(3);

    assertDivergence(createReport(2, 6, 0, 0, 0));
  }

  @Test
  void shouldDistinguishEqualFillsOfDifferentLeaders() {
    SealHistory deposed = createReportInTerm(1, 0, 5);
    history.mergeReport(7, createReportInTerm(2, 0, 5));

    assertThat(history.listTotals(7)).isEqualTo(createReportInTerm(2, 0, 5).listTotals(7));
    assertThat(history.findTotals(1)).isNotEqualTo(deposed.findTotals(1));
    assertDivergence(deposed);
  }

  @Test
  void shouldRefuseGap() {
    assertThatThrownBy(() -> history.mergeReport(7, createReport(1, 5, 6)))
        .hasMessage("shard 7 reports from epoch 1, expected at most 0");
  }

  private void assertDivergence(SealHistory report) {
    assertThatThrownBy(() -> history.mergeReport(7, report))
        .isInstanceOf(DivergenceException.class);
  }

  /** Reports a shard with one fill of the given quantity in each epoch, or none for 0. */
  private static SealHistory createReport(long firstEpoch, long... quantitiesByEpoch) {
    return createReportInTerm(1, firstEpoch, quantitiesByEpoch);
  }

  private static SealHistory createReportInTerm(
      long term, long firstEpoch, long... quantitiesByEpoch) {
    ShardEpochs epochs = new ShardEpochs();
    epochs.setEntryTerm(term);
    for (long quantity : quantitiesByEpoch) {
      if (quantity > 0) {
        epochs.addFill(0, 1, 2, 100, quantity);
      }
      epochs.sealEpochs(epochs.getOpenEpoch(), 0);
    }
    ByteWriter writer = new ByteWriter();
    epochs.getHistoryFrom(firstEpoch).writeTo(writer);
    return SealHistory.readFrom(new ByteReader(writer.toByteArray()));
  }
}
