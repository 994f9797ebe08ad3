package com.rivanne.storage.local;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.storage.Directory;
import com.rivanne.storage.StorageFile;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectWriteMemoryTest {
  private static final int WRITE_COUNT = 24;

  /** The JDK's temporary buffers count only against a limit that is set when a JVM starts. */
  @Test
  void shouldNotLeakNativeMemory(@TempDir Path path) throws Exception {
    Process writer =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UnlockDiagnosticVMOptions",
                "-XX:NativeMemoryTracking=summary",
                "-XX:MallocLimit=other:8m:oom",
                "-cp",
                System.getProperty("java.class.path"),
                getClass().getName(),
                path.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(writer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    assertThat(writer.waitFor()).as(output).isZero();
  }

  static void main(String[] arguments) {
    Directory directory = LocalDirectory.open(Path.of(arguments[0]));
    directory.createFile("file").close();
    byte[] batch = new byte[1 << 20];
    try (StorageFile file = directory.openWriteThroughFile("file")) {
      for (int count = 0; count < WRITE_COUNT; count++) {
        file.write(0, batch, 0, batch.length);
      }
    }
  }
}
