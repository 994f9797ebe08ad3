package com.rivanne.matching;

import static com.rivanne.matching.Requests.createBuy;
import static com.rivanne.matching.Requests.createCancel;
import static com.rivanne.matching.Requests.createReplace;
import static com.rivanne.matching.Requests.createSell;
import static com.rivanne.protocol.Reason.DISK_FULL;
import static com.rivanne.protocol.Reason.NONE;
import static com.rivanne.protocol.Reason.OUT_OF_ORDER;
import static com.rivanne.protocol.Reason.SETTLEMENT_LAG;
import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.protocol.ExecutionReport;
import com.rivanne.protocol.OrderRequest;
import com.rivanne.protocol.Reason;
import com.rivanne.protocol.ReportKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The epoch window, causal cuts and send order. */
class AdmissionTest {
  private final TestShard shard = new TestShard(1, new ShardLimits(100, 100, 3));

  @Test
  void shouldRefuseOrdersOnlyWhileSettlementTrailsByMoreThan100Epochs() {
    shard.sealEpochs(99, 0);
    assertThat(submitEntry(0, false, createBuy("a", 5, 100))).containsExactly(NONE);
    shard.sealEpochs(100, 0);
    assertThat(submitEntry(0, false, createBuy("b", 5, 100))).containsExactly(SETTLEMENT_LAG);
    shard.sealEpochs(100, 1);
    assertThat(submitEntry(0, false, createBuy("b", 5, 100))).containsExactly(NONE);
  }

  @Test
  void shouldAnswerRetriesAndCancelsWhileWindowIsFull() {
    shard.submitRequest(createBuy("a", 5, 100));
    shard.sealEpochs(500, 0);

    assertThat(
            submitEntry(
                0,
                false,
                createBuy("a", 5, 100),
                createReplace("a", createBuy("b", 5, 101)),
                createCancel("c", "a")))
        .containsExactly(NONE, SETTLEMENT_LAG, NONE);
  }

  @Test
  void shouldAnswerRetriesAndCancelsWhileDiskIsFull() {
    shard.submitRequest(createBuy("a", 5, 100));

    assertThat(
            submitEntry(
                0, true, createBuy("a", 5, 100), createBuy("b", 5, 100), createCancel("c", "a")))
        .containsExactly(NONE, DISK_FULL, NONE);
  }

  @Test
  void shouldNotStampFillEarlierThanFillThatItsSenderSaw() {
    shard.submitRequest(createSell("ask", 10, 100));
    submitEntry(7, false, createBuy("ahead", 1, 100));
    submitEntry(3, false, createBuy("behind", 1, 100));

    assertThat(shard.takeReports())
        .filteredOn(report -> report.getKind() == ReportKind.FILL)
        .extracting(ExecutionReport::getEpoch)
        .containsExactly(7L, 7L, 7L, 7L);
  }

  @Test
  void shouldRefuseOrderWhoseCausalCutExceedsWindow() {
    assertThat(submitEntry(Long.MAX_VALUE, false, createBuy("a", 1, 100)))
        .containsExactly(SETTLEMENT_LAG);
  }

  @Test
  void shouldRefuseLateCopyButAnswerDuplicate() {
    assertThat(submitInStream("second", 1, 2, false)).isEqualTo(NONE);
    assertThat(submitInStream("first", 1, 1, false)).isEqualTo(OUT_OF_ORDER);
    assertThat(submitInStream("second", 1, 2, false)).isEqualTo(NONE);
    assertThat(submitInStream("first", 2, 1, false)).isEqualTo(NONE);
  }

  @Test
  void shouldRefuseSuccessorOfRefusedRequestUntilThatIsDecided() {
    shard.sealEpochs(100, 0);
    assertThat(submitInStream("first", 1, 1, false)).isEqualTo(SETTLEMENT_LAG);
    shard.sealEpochs(100, 100);

    assertThat(submitInStream("second", 1, 2, true)).isEqualTo(OUT_OF_ORDER);
    assertThat(submitInStream("first", 1, 1, false)).isEqualTo(NONE);
    assertThat(submitInStream("second", 1, 2, true)).isEqualTo(NONE);
  }

  @Test
  void shouldAdvanceStreamOverDuplicateOnlyIfItIsInOrder() {
    submitInStream("known", 2, 1, false);

    assertThat(submitInStream("known", 1, 2, true)).isEqualTo(NONE);
    assertThat(submitInStream("third", 1, 3, true)).isEqualTo(OUT_OF_ORDER);
    assertThat(submitInStream("first", 1, 1, false)).isEqualTo(NONE);
    assertThat(submitInStream("known", 1, 2, true)).isEqualTo(NONE);
    assertThat(submitInStream("third", 1, 3, true)).isEqualTo(NONE);
  }

  @Test
  void shouldEvictIdleStreamBeforeActiveOne() {
    for (int streamId = 1; streamId <= 4; streamId++) {
      submitInStream("initial " + streamId, streamId, 10, false);
    }
    submitInStream("active", 2, 11, true);
    shard.restartFromSnapshot();
    submitInStream("evicting", 5, 10, false);

    assertThat(submitInStream("kept", 2, 12, true)).isEqualTo(NONE);
    assertThat(submitInStream("evicted", 3, 11, true)).isEqualTo(OUT_OF_ORDER);
    assertThat(submitInStream("evicted", 3, 11, false)).isEqualTo(NONE);
  }

  @Test
  void shouldIgnoreSecondConfiguration() {
    shard.submitRequest(createBuy("a", 5, 100));
    shard.applyEntry(
        ShardEntries.encodeConfigure(new ShardConfig(1, List.of(), ShardLimits.DEFAULT)));

    assertThat(submitEntry(0, false, createCancel("b", "a"))).containsExactly(NONE);
  }

  private List<Reason> submitEntry(long fillEpoch, boolean diskFull, OrderRequest... requests) {
    byte[] payload =
        ShardEntries.encodeRequests(shard.encodeRecords(List.of(requests)), fillEpoch, diskFull);
    return shard.applyEntry(payload).stream().map(TestShard.Result::reason).toList();
  }

  private Reason submitInStream(
      String id, long streamId, long sequence, boolean predecessorRequired) {
    return shard
        .submitRecord(
            TestShard.createRecord(createBuy(id, 1, 100), streamId, sequence, predecessorRequired))
        .reason();
  }
}
