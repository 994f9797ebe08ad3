package com.rivanne.verification.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordFileTest {
  private static final String HEADER = "{\"format\":\"rivanne-record\",\"version\":1}\n";

  @TempDir Path directory;

  @Test
  void shouldRefuseAnotherVersion() throws IOException {
    assertRefused(writeCompressed(HEADER.replace('1', '2')), "line 1");
  }

  @Test
  void shouldNameTheLineOfAnIncompleteEvent() throws IOException {
    assertRefused(writeCompressed(HEADER + "{\"event\":\"Sent\",\"time_ns\":1}\n"), "line 2");
  }

  @Test
  void shouldRefuseTruncatedFile() throws IOException {
    Path file = writeCompressed(HEADER);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 20));
    assertRefused(file, "not a complete gzip stream");
  }

  @Test
  void shouldNotOverwriteExistingRecord() throws IOException {
    Path file = writeCompressed(HEADER);
    assertThatExceptionOfType(FileAlreadyExistsException.class)
        .isThrownBy(() -> new RecordFile(file));
  }

  private Path writeCompressed(String content) throws IOException {
    Path file = directory.resolve("record.jsonl.gz");
    try (var output = new GZIPOutputStream(Files.newOutputStream(file))) {
      output.write(content.getBytes(UTF_8));
    }
    return file;
  }

  private static void assertRefused(Path file, String expectedMessage) {
    assertThatExceptionOfType(InvalidRecordException.class)
        .isThrownBy(() -> RecordFile.readEvents(file))
        .withMessageContaining(expectedMessage);
  }
}
