package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.rivanne.storage.SyncRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class SyncRecordFilesTest {
  @TempDir(factory = SharedMemoryFactory.class)
  private Path parent;

  @TempDir private Path dataDirectory;

  static final class SharedMemoryFactory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext extension)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "sync-record-test");
    }
  }

  @Test
  void shouldShowEachBatchToTheNextProcess() throws IOException {
    SyncRecord record = SyncRecordFiles.openRecord(parent, "node", dataDirectory);
    long lineageId = record.startLineage();
    record.recordBatch(7);

    byte[] content = Files.readAllBytes(listFiles(parent).getFirst());
    var stored = new SyncRecord(ByteBuffer.wrap(content), new SplittableRandom(1));

    assertThat(stored.isComplete(lineageId, 7)).isTrue();
    assertThat(stored.isComplete(lineageId, 6)).isFalse();
  }

  @Test
  void shouldDeleteOnlyTheRecordsOfDeletedDirectories() throws IOException {
    SyncRecordFiles.openRecord(parent, "kept", dataDirectory);
    SyncRecordFiles.openRecord(parent, "orphaned", dataDirectory.resolve("deleted"));

    SyncRecordFiles.openRecord(parent, "new", dataDirectory);

    assertThat(listFiles(parent))
        .extracting(file -> file.getFileName().toString())
        .containsExactlyInAnyOrder("kept", "new");
  }

  @Test
  void shouldStoreNothingOnADisk() throws IOException {
    assumeTrue(!Files.getFileStore(dataDirectory).type().equals("tmpfs"));

    SyncRecordFiles.openRecord(dataDirectory, "node", dataDirectory).startLineage();

    assertThat(dataDirectory).isEmptyDirectory();
  }

  @Test
  void shouldStoreNothingWhereOtherUsersCanWrite() throws IOException {
    SyncRecordFiles.openRecord(parent, "first", dataDirectory);
    Path file = listFiles(parent).getFirst();
    Files.setPosixFilePermissions(file.getParent(), PosixFilePermissions.fromString("rwxrwxrwx"));

    SyncRecordFiles.openRecord(parent, "second", dataDirectory).startLineage();

    assertThat(listFiles(parent)).containsExactly(file);
  }

  private static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }
}
