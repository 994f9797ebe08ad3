package com.rivanne.testkit.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageException;
import com.rivanne.storage.StorageFile;
import com.rivanne.testkit.SimulatedHost;
import com.rivanne.testkit.Simulator;
import com.rivanne.transport.WorkerKind;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryDiskTest {
  private final MemoryDisk disk = new MemoryDisk(1);
  private final Directory root = disk.getRoot();

  @Test
  void shouldKeepTearOrDropOnlyUnsyncedWrites() {
    Set<Long> lengths = new HashSet<>();
    for (int attempt = 0; attempt < 100; attempt++) {
      createDurableFile().write(1, new byte[128], 0, 128);
      disk.losePower();
      StorageFile file = root.openFile("a");
      assertThat(file.readBytes(0, 1)).containsExactly(7);
      lengths.add(file.getLength());
    }

    assertThat(lengths).containsExactlyInAnyOrder(1L, 65L, 129L);
  }

  @Test
  void shouldFailATruncationOnlyIfItsBlockFailsARead() {
    Set<Long> lengths = new HashSet<>();
    for (int attempt = 0; attempt < 20; attempt++) {
      StorageFile written = createDurableFile();
      written.write(1, new byte[2], 0, 2);
      written.sync();
      written.write(3, new byte[1], 0, 1);
      disk.loseByte("a", 3);
      disk.losePower();
      StorageFile file = root.openFile("a");
      lengths.add(file.getLength());
      if (file.getLength() == 3) {
        assertThat(file.readBytes(0, 3)).containsExactly(7, 0, 0);
        file.truncate(1);
      } else {
        assertThatThrownBy(() -> file.readBytes(0, 4)).hasMessageContaining("cannot read");
        assertThatThrownBy(() -> file.truncate(1)).hasMessageContaining("unreadable block");
      }
      file.truncate(0);
    }

    assertThat(lengths).containsExactlyInAnyOrder(3L, 4L);
  }

  @Test
  void shouldKeepOrUndoAnUnsyncedRenameAtomically() {
    Set<List<String>> listings = new HashSet<>();
    for (int attempt = 0; attempt < 20; attempt++) {
      disk.wipeFiles();
      createDurableFile();
      root.renameFile("a", "b");
      disk.losePower();
      listings.add(root.listFiles());
    }

    assertThat(listings).isEqualTo(Set.of(List.of("a"), List.of("b")));
  }

  @Test
  void shouldNotPersistTheWritesOfAFailedSyncOnRetry() {
    StorageFile file = createDurableFile();
    file.write(0, new byte[] {8}, 0, 1);
    disk.failNextSync();
    assertThatThrownBy(file::sync).isInstanceOf(StorageException.class);

    file.sync();
    disk.losePower();

    assertThat(root.openFile("a").readBytes(0, 1)).containsExactly(7);
  }

  @Test
  void shouldAllowOnlyOverwritesAtTheQuota() {
    StorageFile file = createDurableFile();
    disk.setQuotaBytes(1);

    file.write(0, new byte[1], 0, 1);

    assertThatThrownBy(() -> file.write(1, new byte[1], 0, 1)).hasMessageContaining("quota");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldBlockOnlyTheWorkerThatAppendsToAFullDisk(boolean isKilledWhileBlocked) {
    StorageFile file = createDurableFile();
    Simulator simulator = new Simulator(1);
    SimulatedHost host = simulator.startNode(0, 1);
    host.attachDisk(disk);
    disk.setCapacityBytes(1);

    host.createWorker("append", WorkerKind.BACKGROUND)
        .execute(() -> file.write(1, new byte[1], 0, 1));
    host.createWorker("overwrite", WorkerKind.BACKGROUND)
        .execute(() -> file.write(0, new byte[] {8}, 0, 1));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(root.getUsableBytes()).isZero();
    assertThat(disk.captureImage().contentsByPath().get("a")).containsExactly(8);

    if (isKilledWhileBlocked) {
      host.killProcess();
    }
    disk.setCapacityBytes(2);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(file.getLength()).isEqualTo(isKilledWhileBlocked ? 1 : 2);
  }

  private StorageFile createDurableFile() {
    StorageFile file = root.createFile("a");
    file.write(0, new byte[] {7}, 0, 1);
    file.sync();
    root.sync();
    return file;
  }
}
