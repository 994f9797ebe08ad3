package com.rivanne.configuration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @Test
  void shouldSyncEveryDirectoryThatGainsAnEntry(@TempDir Path root) throws IOException {
    Path recordingFile = root.resolve("syncs.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      DurableFiles.writePrivateFile(root.resolve("cluster/credentials/ca.key"), "key");
      recording.dump(recordingFile);
    }

    assertThat(RecordingFile.readAllEvents(recordingFile))
        .map(event -> Path.of(event.getString("path")))
        .contains(root, root.resolve("cluster"), root.resolve("cluster/credentials"));
  }
}
