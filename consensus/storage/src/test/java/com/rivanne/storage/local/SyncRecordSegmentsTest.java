package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.storage.SyncRecord;
import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncRecordSegmentsTest {
  private static final long USER_ID = new UnixSystem().getUid();
  private static final long OTHER_USER_ID = USER_ID + 1;

  private final String name = UUID.randomUUID().toString();

  @TempDir private Path directory;

  @AfterEach
  void deleteRecords() throws IOException {
    SyncRecordSegments.deleteRecords(path -> path.startsWith(directory));
  }

  @Test
  void shouldShowEachBatchToTheNextProcess() throws IOException {
    long lineageId = recordBatch(name, directory, 7);

    assertThat(isComplete(name, directory, lineageId, 6)).isFalse();
    assertThat(isComplete(name, directory, lineageId, 7)).isTrue();
  }

  @Test
  void shouldEndTheRecordAtAStartByAnotherUser() throws IOException {
    long lineageId = recordBatch(name, directory, 7);

    MemorySegment otherMemory = SyncRecordSegments.attachRecord(name, OTHER_USER_ID, directory);
    boolean isCompleteForOther =
        SyncRecordSegments.wrapRecord(otherMemory).isComplete(lineageId, 7);
    SharedSegment.detachMemory(otherMemory);
    findSegment(SyncRecordSegments.computeHash(name) + "/" + OTHER_USER_ID).deleteSegment();

    assertThat(isCompleteForOther).isFalse();
    assertThat(isComplete(name, directory, lineageId, 7)).isFalse();
  }

  @Test
  void shouldResumeNeitherASecondProcessNorTheFirstAfterIt() throws IOException {
    MemorySegment firstMemory = SyncRecordSegments.attachRecord(name, USER_ID, directory);
    SyncRecord first = SyncRecordSegments.wrapRecord(firstMemory);
    long lineageId = first.startLineage();

    SyncRecord second = SyncRecordSegments.openRecord(name, directory);
    assertThat(second.isComplete(lineageId, 0)).isFalse();
    second.startLineage();
    assertThat(first.isComplete(lineageId, 0)).isTrue();
    SharedSegment.detachMemory(firstMemory);

    assertThat(isComplete(name, directory, lineageId, 0)).isFalse();
  }

  @Test
  void shouldDeleteOnlyTheRecordsOfDeletedDirectories() throws IOException {
    // No locale decodes the last byte.
    Path kept = Files.createDirectory(Path.of(URI.create(directory.toUri() + "b%C3%B6rse%FF")));
    Path deleted = Files.createDirectory(directory.resolve("deleted"));
    long keptLineageId = recordBatch(name + "kept", kept, 1);
    recordBatch(name + "deleted", deleted, 1);
    SharedSegment privateSegment =
        findSegment(SyncRecordSegments.computeHash(name + "deleted") + "/" + USER_ID);
    SharedSegment publicSegment = findSegment(name + "deleted");
    Files.delete(deleted);

    recordBatch(name, directory, 1);

    assertThat(SharedSegment.listSegments())
        .extracting(SharedSegment::id)
        .doesNotContain(privateSegment.id(), publicSegment.id());
    assertThat(isComplete(name + "kept", kept, keptLineageId, 1)).isTrue();
  }

  @Test
  void shouldLeaveAnotherProgramsSegmentUnchanged() throws IOException {
    int key = (int) SyncRecordSegments.computeHash(name);
    SharedSegment foreign = SharedSegment.openSegment(key, 8192, Integer.parseInt("666", 8));
    MemorySegment memory = foreign.attachMemory();
    try {
      long lineageId = SyncRecordSegments.openRecord(name, directory).startLineage();

      assertThat(SyncRecordSegments.openRecord(name, directory).isComplete(lineageId, 0)).isFalse();
      assertThat(memory.mismatch(MemorySegment.ofArray(new byte[8192]))).isEqualTo(-1);
    } finally {
      SharedSegment.detachMemory(memory);
      foreign.deleteSegment();
    }
  }

  @Test
  void shouldStoreNothingWhereOtherUsersCanWrite() throws IOException {
    recordBatch(name + "sample", directory, 1);
    long byteCount = findSegment(name + "sample").byteCount();
    String privateName = SyncRecordSegments.computeHash(name) + "/" + USER_ID;
    int key = (int) SyncRecordSegments.computeHash(privateName);
    SharedSegment.openSegment(key, byteCount, Integer.parseInt("666", 8));

    assertThatThrownBy(() -> recordBatch(name, directory, 1))
        .hasMessageContaining("another program has created");
  }

  private static long recordBatch(String recordName, Path path, long sequence) throws IOException {
    return runProcess(
        recordName,
        path,
        record -> {
          record.recordBatch(sequence);
          return record.startLineage();
        });
  }

  private static boolean isComplete(String recordName, Path path, long lineageId, long sequence)
      throws IOException {
    return runProcess(recordName, path, record -> record.isComplete(lineageId, sequence));
  }

  private static <T> T runProcess(String recordName, Path path, Function<SyncRecord, T> action)
      throws IOException {
    MemorySegment memory = SyncRecordSegments.attachRecord(recordName, USER_ID, path);
    try {
      return action.apply(SyncRecordSegments.wrapRecord(memory));
    } finally {
      SharedSegment.detachMemory(memory);
    }
  }

  private static SharedSegment findSegment(String segmentName) throws IOException {
    int key = (int) SyncRecordSegments.computeHash(segmentName);
    return SharedSegment.listSegments().stream()
        .filter(segment -> segment.key() == key)
        .findFirst()
        .orElseThrow();
  }
}
