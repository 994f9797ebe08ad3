package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.CorruptDataException;
import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.storage.wal.RecoveredWal;
import com.rivanne.storage.wal.WalAppender;
import com.rivanne.storage.wal.WalConfig;
import com.rivanne.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalDirectoryTest {
  private static final WalConfig WAL_CONFIG = new WalConfig(256 << 10, 1 << 20);
  private static final int GROUP_COUNT = 4;
  private static final int ENTRY_COUNT = 300;

  @TempDir Path path;

  @Test
  void shouldWriteRenameTruncateAndReadALargeFile() {
    Directory directory = LocalDirectory.open(path.resolve("a/b"));
    byte[] contents = new byte[5 << 20];
    new SplittableRandom(1).nextBytes(contents);
    try (StorageFile file = directory.createFile("old")) {
      file.write(0, contents, 0, contents.length);
    }
    directory.openSubdirectory("subdirectory");

    directory.renameFile("old", "new");

    assertThat(directory.listFiles()).containsExactly("new");
    assertThatThrownBy(() -> directory.openFile("old")).isInstanceOf(CorruptDataException.class);
    try (StorageFile file = directory.openFile("new")) {
      assertThat(file.readBytes(0, contents.length)).isEqualTo(contents);
      file.truncate(3);
      assertThatThrownBy(() -> file.readBytes(0, 4)).isInstanceOf(CorruptDataException.class);
    }
  }

  @Test
  void shouldWriteThroughMoreThanItsBuffersHold() {
    Directory directory = LocalDirectory.open(path);
    byte[] contents = new byte[13 << 20];
    new SplittableRandom(1).nextBytes(contents);
    directory.createFile("file").close();

    try (StorageFile file = directory.openWriteThroughFile("file")) {
      file.write(0, contents, 0, 1 << 20);
      file.write(1 << 20, contents, 1 << 20, 12 << 20);
    }

    try (StorageFile file = directory.openFile("file")) {
      assertThat(file.readBytes(0, contents.length)).isEqualTo(contents);
    }
  }

  @Test
  void shouldCreateNoSubdirectoryWhenOpenedForReading() {
    Directory files =
        LocalDirectory.openForReading(path).openSubdirectory("shard-0").openSubdirectory("files");

    assertThat(path).isEmptyDirectory();
    assertThatThrownBy(() -> files.openFile("history")).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void shouldReportAFailedStatInsteadOfOmittingTheFile() throws IOException {
    Directory directory = LocalDirectory.open(path);
    // The stat of a link to itself fails with ELOOP.
    Files.createSymbolicLink(path.resolve("loop"), path.resolve("loop"));

    assertThatThrownBy(directory::listFiles).isInstanceOf(StorageException.class);
    assertThatThrownBy(() -> directory.hasSubdirectory("loop"))
        .isInstanceOf(StorageException.class)
        .hasMessageContaining("loop");
  }

  @Test
  void shouldRejectANameOutsideTheDirectory() {
    Directory directory = LocalDirectory.open(path.resolve("a"));

    assertThatThrownBy(() -> directory.createFile("../b"))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void shouldRecoverAWalThatSeveralThreadsAppendedTo() throws InterruptedException {
    Directory directory = LocalDirectory.open(path);
    CountDownLatch completions = new CountDownLatch(GROUP_COUNT * ENTRY_COUNT);
    try (ExecutorService writer = Executors.newSingleThreadExecutor();
        ExecutorService background = Executors.newSingleThreadExecutor();
        WriteAheadLog log = WriteAheadLog.open(directory, WAL_CONFIG, writer, background).log()) {
      IntStream.range(0, GROUP_COUNT)
          .parallel()
          .forEach(groupId -> submitEntries(log, groupId, completions));
      assertThat(completions.await(30, TimeUnit.SECONDS)).isTrue();
    }

    RecoveredWal wal = WriteAheadLog.open(directory, WAL_CONFIG, Runnable::run, Runnable::run);
    wal.log().close();

    assertThat(wal.groups().values())
        .hasSize(GROUP_COUNT)
        .allSatisfy(group -> assertThat(group.getEntries()).hasSize(ENTRY_COUNT));
  }

  private static void submitEntries(WriteAheadLog log, int groupId, CountDownLatch completions) {
    WalAppender appender = log.createAppender(Runnable::run);
    for (int index = 1; index <= ENTRY_COUNT; index++) {
      appender.appendEntry(groupId, index, 1, new byte[index * 10]);
      appender.submitRecords(completions::countDown);
    }
  }
}
