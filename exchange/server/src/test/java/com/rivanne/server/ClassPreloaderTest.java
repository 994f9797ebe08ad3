package com.rivanne.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClassPreloaderTest {
  @Test
  void shouldLoadOnlyTheClassesOfTheOrderPath(@TempDir Path directory) throws IOException {
    Path jar = directory.resolve("rivanne-raft-1.jar");
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (String name :
          List.of(
              "com/rivanne/raft/Message$Body.class",
              "com/rivanne/raft/package-info.class",
              "com/rivanne/cli/Main.class")) {
        output.putNextEntry(new ZipEntry(name));
      }
    }

    assertThat(ClassPreloader.preloadClasses(directory + File.pathSeparator + jar))
        .containsExactly("com.rivanne.raft.Message$Body");
  }
}
