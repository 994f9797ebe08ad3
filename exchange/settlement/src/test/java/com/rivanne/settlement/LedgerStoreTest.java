package com.rivanne.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.day.ClosedDay;
import com.rivanne.cluster.day.DayCommand;
import com.rivanne.cluster.day.DaySchedule;
import com.rivanne.cluster.day.TradingCalendar;
import com.rivanne.cluster.ledger.BalancesPage;
import com.rivanne.cluster.ledger.BalancesRequest;
import com.rivanne.cluster.ledger.EpochsArchived;
import com.rivanne.cluster.ledger.NetsPosition;
import com.rivanne.cluster.ledger.NetsRequest;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.settlement.TestVenue.RowKey;
import com.rivanne.storage.RetainedFile;
import com.rivanne.testkit.disk.MemoryDisk;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerStoreTest {
  private static final int FIRM_COUNT = 80;

  private final MemoryDisk disk = new MemoryDisk(1);
  private final QueuedWorkers workers = new QueuedWorkers();
  private TestVenue venue = new TestVenue(1);
  private LedgerStore store = new LedgerStore(disk.getRoot(), LedgerConfig.SMALL, workers);
  private Ledger ledger = new Ledger(this::storeEpoch);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void shouldSumExactBalancesWhicheverRollupsAreBuilt(long seed) {
    venue = new TestVenue(seed);
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 400; step++) {
      settleEpoch(random.nextBoolean() ? random.nextInt(12) : 0);
      TradingCalendar calendar = ledger.getCalendar();
      switch (random.nextInt(20)) {
        case 0 -> restartFromSnapshot();
        case 1 -> applyCommand(DayCommand.Type.CLOSE, calendar.getOpenDay());
        case 2 -> applyCommand(DayCommand.Type.ARCHIVE, calendar.schedule().archivedDay() + 1);
        default -> workers.runTasks(random.nextInt(16));
      }
      long epoch =
          random.nextLong(calendar.getLastArchivedDay().closeEpoch(), ledger.getSettledEpoch() + 1);
      int firstFirm = 1 + random.nextInt(FIRM_COUNT);
      int lastFirm = random.nextBoolean() ? firstFirm : random.nextInt(firstFirm, FIRM_COUNT + 1);

      assertThat(readBalances(epoch, firstFirm, lastFirm))
          .isEqualTo(sumExpectedNets(epoch, firstFirm, lastFirm));
    }
    assertThat(ledger.getCalendar().schedule().archivedDay()).isPositive();
  }

  @Test
  void shouldCloseAtTheFirstEpochThatNoShardCanHaveSealed() {
    settleEpoch(3);
    applyCommand(DayCommand.Type.CLOSE, 1);
    assertThat(ledger.getCalendar().schedule()).isEqualTo(DaySchedule.NONE);

    settleEpoch(3);
    applyCommand(DayCommand.Type.CLOSE, 1);
    applyCommand(DayCommand.Type.CLOSE, 2);
    applyCommand(DayCommand.Type.ARCHIVE, 1);
    settleThrough(102);

    assertThat(ledger.getCalendar())
        .isEqualTo(
            new TradingCalendar(
                List.of(new ClosedDay(1, 102, ledger.getHash(), 7)), new DaySchedule(1, 102, 0)));
  }

  @Test
  void shouldKeepOnlyTheClosingBalancesOfAnArchivedDay() {
    applyCommand(DayCommand.Type.CLOSE, 1);
    settleThrough(101);
    applyCommand(DayCommand.Type.ARCHIVE, 1);
    settleEpoch(0);
    workers.runTasks(Integer.MAX_VALUE);
    assertThat(store.hasObsoleteFiles()).isTrue();
    restartFromSnapshot();

    assertThat(disk.getRoot().listFiles())
        .isNotEmpty()
        .allMatch(name -> name.startsWith("rollup-0-101-"));
    assertThat(readBalances(101, 1, FIRM_COUNT)).isEqualTo(sumExpectedNets(101, 1, FIRM_COUNT));
    assertThat(store.prepareRead(new BalancesRequest(9, 100, 1, 1), 102).get())
        .isEqualTo(new EpochsArchived(9, 101));
    var request =
        new NetsRequest(9, NetsPosition.atStartOf(101), 102, FirmSet.of(1), 100, 0, false);
    assertThat(store.prepareRead(request, 102).get()).isEqualTo(new EpochsArchived(9, 101));
  }

  private void storeEpoch(SettledEpoch epoch) {
    store.applyCalendar(ledger.getCalendar());
    store.appendEpoch(epoch);
  }

  private void settleThrough(long epoch) {
    while (ledger.getSettledEpoch() < epoch) {
      settleEpoch(3);
    }
  }

  private void settleEpoch(int fillCount) {
    venue.addRandomFills(fillCount, FIRM_COUNT, 8);
    venue
        .closeEpoch(LedgerConfig.SMALL.chunkBytes())
        .forEach(entry -> assertThat(ledger.applyEntry(1, entry)).isNull());
    store.applyCalendar(ledger.getCalendar());
  }

  private void applyCommand(DayCommand.Type type, int day) {
    ledger.applyEntry(
        1,
        LedgerEntry.readFrom(
            new ByteReader(new LedgerEntry.ChangeDay(new DayCommand(type, day, 7)).toPayload())));
  }

  /** Abandons a running merge and deletes the unlisted files, as a restart does. */
  private void restartFromSnapshot() {
    ByteWriter state = new ByteWriter();
    ledger.captureSnapshot().accept(state);
    LedgerStore.Capture capture = store.captureSnapshot();
    workers.finishWritesAndStop();
    List<String> retainedNames =
        capture.encoder().apply(state).stream().map(RetainedFile::name).toList();
    assertThat(retainedNames).noneMatch(capture.obsoleteFileNames()::contains);
    store.closeFiles();
    disk.getRoot().listFiles().stream()
        .filter(name -> !retainedNames.contains(name))
        .forEach(disk.getRoot()::deleteFile);
    ByteReader reader = new ByteReader(state.toByteArray());
    ledger = Ledger.readFrom(reader, this::storeEpoch);
    store = new LedgerStore(disk.getRoot(), LedgerConfig.SMALL, workers);
    store.restoreSnapshot(reader);
    store.start();
  }

  private Map<RowKey, BigInteger> readBalances(long epoch, int firstFirm, int lastFirm) {
    var request = new BalancesRequest(1, epoch, firstFirm, lastFirm);
    var page = (BalancesPage) store.prepareRead(request, ledger.getSettledEpoch()).get();
    assertThat(page.nextFirm()).isEqualTo(lastFirm + 1);
    Map<RowKey, BigInteger> balances = new HashMap<>();
    TestVenue.collectRows(epoch, page.rows(), balances);
    return balances;
  }

  private Map<RowKey, BigInteger> sumExpectedNets(long epoch, int firstFirm, int lastFirm) {
    Map<RowKey, BigInteger> sums = new HashMap<>();
    venue
        .getExpectedNets()
        .forEach(
            (key, change) -> {
              if (key.epoch() <= epoch && key.firm() >= firstFirm && key.firm() <= lastFirm) {
                sums.merge(new RowKey(epoch, key.firm(), key.asset()), change, BigInteger::add);
              }
            });
    sums.values().removeIf(BigInteger.ZERO::equals);
    return sums;
  }

  /** Runs tasks in order, and only on demand. */
  private static final class QueuedWorkers implements LedgerStore.Workers {
    private final Deque<Task> tasks = new ArrayDeque<>();

    private record Task(Runnable work, Runnable onDone, boolean isWrite) {}

    @Override
    public void submitWrite(Runnable write, Runnable onWritten) {
      tasks.add(new Task(write, onWritten, true));
    }

    @Override
    public void submitMergeStep(Runnable step, boolean backlogged, Runnable onDone) {
      tasks.add(new Task(step, onDone, false));
    }

    @Override
    public void awaitQueuedReads(Runnable onDone) {
      tasks.add(new Task(() -> {}, onDone, false));
    }

    void runTasks(int maxCount) {
      for (int count = 0; count < maxCount && !tasks.isEmpty(); count++) {
        Task task = tasks.remove();
        task.work().run();
        task.onDone().run();
      }
    }

    void finishWritesAndStop() {
      tasks.stream().filter(Task::isWrite).forEach(task -> task.work().run());
      tasks.clear();
    }
  }
}
