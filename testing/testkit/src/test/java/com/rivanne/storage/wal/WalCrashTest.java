package com.rivanne.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.testkit.disk.MemoryDisk;
import com.rivanne.testkit.disk.SimulatedCrashException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Crashes a random workload at every disk operation and compares recovery with a model. */
class WalCrashTest {
  private static final WalConfig CONFIG = new WalConfig(1024, 2048);
  private static final int GROUP_COUNT = 3;
  private static final int SUBMISSIONS_PER_BOOT = 60;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void shouldRecoverEveryCompletedSubmissionAfterACrashAtAnyOperation(long seed) {
    int crashPoint = 0;
    while (true) {
      Scenario scenario = new Scenario(seed, crashPoint);
      if (!scenario.runUntilCrash(crashPoint++)) {
        break;
      }
      for (int boot = 0; boot < 4; boot++) {
        scenario.runUntilCrash(scenario.random.nextInt(60));
      }
      scenario.runUntilCrash(Integer.MAX_VALUE);
    }
    assertThat(crashPoint).isGreaterThan(50);
  }

  /** The state of a group; {@code entries} are those after {@code releasedIndex}. */
  private record GroupModel(byte[] hardState, long releasedIndex, List<WalEntry> entries) {
    boolean matchesRecovered(RecoveredGroup recovered) {
      List<WalEntry> unreleased =
          recovered.getEntries().stream().filter(entry -> entry.index() > releasedIndex).toList();
      return Arrays.equals(hardState, recovered.getHardState())
          && formatEntries(entries).equals(formatEntries(unreleased));
    }

    private static List<String> formatEntries(List<WalEntry> entries) {
      return entries.stream()
          .map(entry -> entry.index() + ":" + entry.term() + ":" + Arrays.hashCode(entry.payload()))
          .toList();
    }
  }

  private static final class Scenario {
    private final SplittableRandom random;
    private final MemoryDisk disk;
    // The state after the last completed submission, then after each incomplete one.
    private final Deque<List<GroupModel>> allowedStates = new ArrayDeque<>();

    Scenario(long seed, long diskSeed) {
      random = new SplittableRandom(seed);
      disk = new MemoryDisk(diskSeed);
      allowedStates.add(
          IntStream.range(0, GROUP_COUNT)
              .mapToObj(_ -> new GroupModel(null, 0, List.of()))
              .toList());
    }

    /** Returns whether the crash happened before the workload ended. */
    boolean runUntilCrash(int operationCount) {
      if (random.nextInt(3) == 0) {
        disk.restartProcess();
      } else {
        disk.losePower();
      }
      disk.crashAfterOperations(operationCount);
      try {
        runWorkload();
        return false;
      } catch (SimulatedCrashException e) {
        return true;
      }
    }

    private void runWorkload() {
      Queue<Runnable> writerTasks = new ArrayDeque<>();
      Queue<Runnable> backgroundTasks = new ArrayDeque<>();
      RecoveredWal wal =
          WriteAheadLog.open(disk.getRoot(), CONFIG, writerTasks::add, backgroundTasks::add);
      verifyRecovery(wal);
      WalAppender appender = wal.log().createAppender(Runnable::run);
      for (int submission = 0; submission < SUBMISSIONS_PER_BOOT; submission++) {
        List<GroupModel> state = new ArrayList<>(allowedStates.getLast());
        for (int remaining = random.nextInt(4); remaining > 0; remaining--) {
          int groupId = random.nextInt(GROUP_COUNT);
          state.set(groupId, appendRandomRecord(appender, groupId, state.get(groupId)));
        }
        allowedStates.addLast(state);
        appender.submitRecords(allowedStates::removeFirst);
        for (Queue<Runnable> tasks : List.of(writerTasks, backgroundTasks)) {
          if (!tasks.isEmpty() && random.nextBoolean()) {
            tasks.remove().run();
          }
        }
      }
    }

    private void verifyRecovery(RecoveredWal wal) {
      assertThat(wal.damage()).isNull();
      allowedStates.removeIf(
          state ->
              !IntStream.range(0, GROUP_COUNT)
                  .allMatch(groupId -> state.get(groupId).matchesRecovered(wal.getGroup(groupId))));
      assertThat(allowedStates).as("model states that match the recovered log").isNotEmpty();
      // What recovery returned may be acknowledged, so it must survive the next crash.
      while (allowedStates.size() > 1) {
        allowedStates.removeFirst();
      }
    }

    private GroupModel appendRandomRecord(WalAppender appender, int groupId, GroupModel group) {
      List<WalEntry> entries = group.entries();
      int prefixCount = random.nextInt(entries.size() + 1);
      long prefixIndex = group.releasedIndex() + prefixCount;
      return switch (random.nextInt(12)) {
        case 0 -> {
          byte[] hardState = createPayload(8);
          appender.appendHardState(groupId, hardState);
          yield new GroupModel(hardState, group.releasedIndex(), entries);
        }
        case 1 -> {
          appender.appendReset(groupId, prefixIndex + 2);
          yield new GroupModel(group.hardState(), prefixIndex + 2, List.of());
        }
        case 2, 3, 4 -> {
          appender.releaseEntries(groupId, prefixIndex);
          yield new GroupModel(
              group.hardState(), prefixIndex, entries.subList(prefixCount, entries.size()));
        }
        case 5 -> appendEntryAfter(appender, groupId, group, prefixCount);
        default -> appendEntryAfter(appender, groupId, group, entries.size());
      };
    }

    private GroupModel appendEntryAfter(
        WalAppender appender, int groupId, GroupModel group, int keptCount) {
      byte[] payload = createPayload(random.nextInt(20) == 0 ? 2 * CONFIG.segmentBytes() : 150);
      WalEntry entry =
          new WalEntry(group.releasedIndex() + keptCount + 1, random.nextInt(9), payload);
      appender.appendEntry(groupId, entry.index(), entry.term(), payload);
      List<WalEntry> entries = new ArrayList<>(group.entries().subList(0, keptCount));
      entries.add(entry);
      return new GroupModel(group.hardState(), group.releasedIndex(), entries);
    }

    private byte[] createPayload(int maxLength) {
      byte[] payload = new byte[random.nextInt(maxLength)];
      random.nextBytes(payload);
      return payload;
    }
  }
}
