package com.rivanne.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.ClientOrderId;
import com.rivanne.protocol.OrderRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The highest IDs and transact times that each close keeps. */
class ClosedDayBoundsTest {
  private static final int FIRM_COUNT = 2000;
  private static final int DAY_COUNT = 20;
  private static final int MAX_BYTES_PER_IDLE_DAY = 200;

  private final TestReplica replica = new TestReplica(HistoryConfig.DEFAULT, 1);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shouldStoreNoBoundsForDaysWithoutRequests() {
    for (int firm = 1; firm <= FIRM_COUNT; firm++) {
      OrderRequest order = new OrderRequest().setFirm(firm).setPrice(100).setQuantity(10);
      order.getClientOrderId().setText("ORDER-20270110-DESK-A-" + firm);
      order.setTransactTimeUs(1_000_000L + firm);
      replica.history.getDays().getTransactTimes().addRequest(order);
      replica.history.getRecorder().beginOrder(order);
      replica.history.getRecorder().finishOrder(false);
    }
    replica.history.getDays().endDay(1, 1);
    long heapBytes = replica.history.getDays().estimateHeapBytes();
    int snapshotBytes = countSnapshotBytes();

    for (int day = 2; day <= DAY_COUNT; day++) {
      replica.history.getDays().endDay(day, day);
    }

    assertThat(countSnapshotBytes()).isLessThan(snapshotBytes + DAY_COUNT * MAX_BYTES_PER_IDLE_DAY);
    assertThat(replica.history.getDays().estimateHeapBytes()).isEqualTo(heapBytes);
  }

  @Test
  void shouldBoundEachDayAsAFullCopyDoesAlsoAfterARestore() {
    var highestIds = new FirmIdTable();
    var bounds = new ArchivedIds();
    List<FirmIdTable> fullCopies = new ArrayList<>();
    // The format of releases up to 0.4.0.
    var fullState = new ByteWriter();
    fullState.writeVarInt(DAY_COUNT);
    for (int day = 1; day <= DAY_COUNT; day++) {
      for (int count = random.nextInt(40); count > 0; count--) {
        ClientOrderId id = createRandomId(day);
        int counter = FirmIdTable.getCounter(random.nextInt(100), id);
        if (highestIds.isAbove(counter, id)) {
          highestIds.setId(counter, id);
        }
      }
      bounds.addDay(day, highestIds);
      fullCopies.add(highestIds.captureCopy().get());
      fullState.writeVarInt(day);
      fullState.writeByteArray(highestIds.encodeIds());
    }
    byte[] state = encodeState(bounds.captureState());

    for (ArchivedIds actual :
        List.of(bounds, restoreBounds(state), restoreBounds(fullState.toByteArray()))) {
      assertThat(encodeState(actual.captureState())).isEqualTo(state);
      assertThat(actual.estimateHeapBytes()).isEqualTo(bounds.estimateHeapBytes());
      for (int day = 1; day <= DAY_COUNT; day++) {
        assertEqualBounds(actual, day, fullCopies.get(day - 1));
      }
    }
    long heapBytes = bounds.estimateHeapBytes();
    bounds.archiveThrough(DAY_COUNT - 1);
    assertThat(bounds.estimateHeapBytes()).isLessThan(heapBytes / 4);
    assertEqualBounds(
        restoreBounds(encodeState(bounds.captureState())), DAY_COUNT, fullCopies.getLast());
  }

  private void assertEqualBounds(ArchivedIds actual, int day, FirmIdTable expected) {
    for (int firm = 0; firm < 130; firm++) {
      ClientOrderId id = createRandomId(day);
      int counter = FirmIdTable.getCounter(firm, id);
      assertThat(actual.mightContainThrough(day, firm, id))
          .isEqualTo(!expected.isAbove(counter, id));
      if (expected.hasId(counter)) {
        assertThat(actual.mightContainThrough(day, firm, expected.getId(counter))).isTrue();
      }
    }
  }

  private ClientOrderId createRandomId(int day) {
    var id = new ClientOrderId();
    return random.nextBoolean()
        ? id.setNumber(1 + random.nextInt(10 * day))
        : id.setText("A".repeat(1 + random.nextInt(day + 14)) + random.nextInt(10));
  }

  private int countSnapshotBytes() {
    return replica.saveSnapshot().length
        + encodeState(replica.history.getDays().getTransactTimes().captureState()).length;
  }

  private static ArchivedIds restoreBounds(byte[] state) {
    var bounds = new ArchivedIds();
    bounds.restoreState(new ByteReader(state));
    return bounds;
  }

  private static byte[] encodeState(Consumer<ByteWriter> encoder) {
    var state = new ByteWriter();
    encoder.accept(state);
    return state.toByteArray();
  }
}
