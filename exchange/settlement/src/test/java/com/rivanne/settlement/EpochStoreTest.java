package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.cluster.ledger.EpochSlice;
import com.rivanne.cluster.ledger.NetsPage;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.settlement.TestVenue.RowKey;
import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.RetainedFile;
import com.rivanne.testkit.disk.MemoryDisk;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class EpochStoreTest {
  static final int FIRM_COUNT = 20;
  static final int EPOCH_COUNT = 40;
  private static final FirmSet ALL_FIRMS = FirmSet.ofRange(1, FIRM_COUNT);

  @Property(seed = "1", tries = 100)
  void shouldPageThroughExactlyTheRequestedRows(
      @ForAll long seed,
      @ForAll Set<@IntRange(min = 1, max = FIRM_COUNT) Integer> firms,
      @ForAll @IntRange(max = EPOCH_COUNT) int fromEpoch,
      @ForAll @IntRange(max = EPOCH_COUNT) int extraEpochCount,
      @ForAll @IntRange(max = 2000) int maxRowBytes) {
    TestVenue venue = new TestVenue(seed);
    TestReplica replica = new TestReplica(LedgerConfig.SMALL);
    for (SettledEpoch epoch : settleEpochs(venue)) {
      replica.store.appendEpoch(epoch);
      if (epoch.epoch() % 7 == 0) {
        replica.finishWrites();
      }
    }
    long throughEpoch = (long) fromEpoch + extraEpochCount;
    FirmSet firmSet = FirmSet.of(firms.stream().mapToInt(Integer::intValue).toArray());

    List<EpochSlice> slices = replica.readSlices(fromEpoch, throughEpoch, firmSet, maxRowBytes);

    Map<RowKey, BigInteger> expected = venue.getExpectedNets();
    expected.keySet().removeIf(key -> key.epoch() < fromEpoch || key.epoch() > throughEpoch);
    expected.keySet().removeIf(key -> !firms.contains(key.firm()));
    assertThat(decodeNets(slices)).isEqualTo(expected);
  }

  @Test
  void shouldReturnEverySummaryEvenWithoutFirms() {
    TestReplica replica = new TestReplica(LedgerConfig.SMALL);
    List<SettledEpoch> epochs = settleEpochs(new TestVenue(1));
    epochs.forEach(replica.store::appendEpoch);
    replica.finishWrites();

    assertThat(replica.readSlices(1, EPOCH_COUNT, FirmSet.EMPTY, 1))
        .extracting(EpochSlice::summary)
        .isEqualTo(epochs.stream().map(SettledEpoch::summary).toList());
  }

  @Test
  void shouldWriteSameFilesRegardlessOfRestarts() {
    TestVenue venue = new TestVenue(1);
    TestReplica steady = new TestReplica(LedgerConfig.SMALL);
    TestReplica restarted = new TestReplica(LedgerConfig.SMALL);
    for (SettledEpoch epoch : settleEpochs(venue)) {
      steady.store.appendEpoch(epoch);
      restarted.store.appendEpoch(epoch);
      restarted.restartFromSnapshot();
    }
    steady.finishWrites();

    assertThat(restarted.disk.captureImage().contentsByPath())
        .hasSizeGreaterThan(2)
        .containsExactlyEntriesOf(steady.disk.captureImage().contentsByPath());
    assertThat(decodeNets(restarted.readSlices(1, EPOCH_COUNT, ALL_FIRMS, 100)))
        .isEqualTo(venue.getExpectedNets());
  }

  @Test
  void shouldBoundPageAndResumeAfterIt() {
    TestVenue venue = new TestVenue(1);
    venue.addRandomFills(10_000, FIRM_COUNT, 2400);
    List<SettledEpoch> epochs = new ArrayList<>();
    Ledger ledger = new Ledger(epochs::add);
    venue.closeEpoch(16 << 10).forEach(entry -> ledger.applyEntry(1, entry));
    SettledEpoch template = epochs.getFirst();
    TestReplica replica = new TestReplica(LedgerConfig.DEFAULT);
    for (int epoch = 1; epoch <= 100; epoch++) {
      replica.store.appendEpoch(new SettledEpoch(epoch, template.chunks(), template.summary()));
    }
    replica.settledEpoch = 100;

    List<EpochSlice> slices = replica.readSlices(1, 100, ALL_FIRMS, Integer.MAX_VALUE);

    assertThat(replica.pageCount).isGreaterThan(1);
    assertThat(slices.stream().mapToLong(slice -> slice.rows().length).sum())
        .isEqualTo(100 * template.chunks().stream().mapToLong(rows -> rows.length).sum());
  }

  @Test
  void shouldReportFullQueueUntilWritesFinish() {
    TestReplica replica = new TestReplica(LedgerConfig.SMALL);
    settleEpochs(new TestVenue(1)).forEach(replica.store::appendEpoch);
    assertThat(replica.store.isWriteQueueFull()).isTrue();

    replica.finishWrites();
    assertThat(replica.store.isWriteQueueFull()).isFalse();
  }

  @Test
  void shouldDetectFlippedBit() {
    TestReplica replica = new TestReplica(LedgerConfig.SMALL);
    settleEpochs(new TestVenue(1)).forEach(replica.store::appendEpoch);
    replica.restartFromSnapshot();
    replica.disk.flipBit(replica.disk.listPaths().getFirst(), 50);

    assertThatThrownBy(() -> replica.readSlices(1, EPOCH_COUNT, ALL_FIRMS, 100))
        .isInstanceOf(CorruptDataException.class);
  }

  /** Settles epochs without fills, with fills that cancel out, and of one to many chunks. */
  private static List<SettledEpoch> settleEpochs(TestVenue venue) {
    List<SettledEpoch> epochs = new ArrayList<>();
    Ledger ledger = new Ledger(epochs::add);
    for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
      venue.addRandomFills((epoch % 5) * (epoch % 5), FIRM_COUNT, 8);
      if (epoch % 15 == 0) {
        venue.addFill(0, 1, 1, 100, 5);
      }
      for (LedgerEntry entry : venue.closeEpoch(LedgerConfig.SMALL.chunkBytes())) {
        assertThat(ledger.applyEntry(1, entry)).isNull();
      }
    }
    return epochs;
  }

  private static Map<RowKey, BigInteger> decodeNets(List<EpochSlice> slices) {
    Map<RowKey, BigInteger> nets = new HashMap<>();
    slices.forEach(slice -> TestVenue.collectRows(slice.epoch(), slice.rows(), nets));
    return nets;
  }

  /** A store whose writes run only on demand. */
  private static final class TestReplica {
    private final MemoryDisk disk = new MemoryDisk(1);
    private final List<Runnable> queuedTasks = new ArrayList<>();
    private final LedgerConfig config;
    private EpochStore store;
    private long settledEpoch = EPOCH_COUNT;
    private int pageCount;

    TestReplica(LedgerConfig config) {
      this.config = config;
      store = openStore();
    }

    void finishWrites() {
      queuedTasks.forEach(Runnable::run);
      queuedTasks.clear();
    }

    void restartFromSnapshot() {
      Function<ByteWriter, List<RetainedFile>> snapshot = store.captureSnapshot();
      finishWrites();
      ByteWriter state = new ByteWriter();
      assertThat(snapshot.apply(state)).hasSameSizeAs(disk.listPaths());
      store.closeFiles();
      store = openStore();
      store.restoreSnapshot(new ByteReader(state.toByteArray()));
    }

    List<EpochSlice> readSlices(long fromEpoch, long throughEpoch, FirmSet firms, int maxRowBytes) {
      List<EpochSlice> slices = new ArrayList<>();
      NetsPosition end = NetsPosition.atStartOf(Math.min(throughEpoch, settledEpoch) + 1);
      NetsPosition position = NetsPosition.atStartOf(fromEpoch);
      while (!position.equals(end)) {
        NetsRequest request =
            new NetsRequest(1, position, throughEpoch, firms, maxRowBytes, 0, true);
        NetsPage page = store.prepareRead(request, settledEpoch).get();
        assertThat(page.next()).isGreaterThan(position).isLessThanOrEqualTo(end);
        slices.addAll(page.slices());
        position = page.next();
        pageCount++;
      }
      return slices;
    }

    private EpochStore openStore() {
      return new EpochStore(
          disk.getRoot(),
          config,
          (write, onWritten) -> Collections.addAll(queuedTasks, write, onWritten));
    }
  }
}
