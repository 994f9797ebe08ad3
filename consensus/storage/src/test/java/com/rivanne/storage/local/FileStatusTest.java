package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileStatusTest {
  @TempDir Path root;

  @Test
  void shouldCountNewMountsAtAnyDepthAsEmpty() throws IOException {
    Files.createFile(Files.createDirectory(root.resolve("lost+found")).resolve("#12"));
    Path data = Files.createDirectories(root.resolve("nodes/data/lost+found")).getParent();

    assertThat(FileStatus.isMissingOrEmpty(root)).isTrue();
    assertThat(FileStatus.isMissingOrEmpty(root.resolve("missing"))).isTrue();

    Path file = Files.createFile(data.resolve("identity"));

    assertThat(FileStatus.isMissingOrEmpty(root)).isFalse();
    assertThat(FileStatus.isMissingOrEmpty(file)).isFalse();
  }

  /** Like ramfs, procfs reports 0 blocks in all, and needs no mount by the test. */
  @Test
  void shouldReportUnlimitedSpaceOnlyForAFileSystemWithoutASize() {
    assertThat(LocalDirectory.openForReading(Path.of("/proc")).getUsableBytes())
        .isEqualTo(Long.MAX_VALUE);
    assertThat(FileStatus.getUsableBytes(root)).isBetween(1L, root.toFile().getTotalSpace());
    assertThat(FileStatus.getUsableBytes(root.resolve("missing"))).isZero();
  }
}
