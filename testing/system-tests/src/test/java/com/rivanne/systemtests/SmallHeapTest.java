package com.rivanne.systemtests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SmallHeapTest {
  @Test
  @Timeout(120)
  void shouldRefuseAStartWhoseHeapIsTooSmallForItsShards(@TempDir Path parentDirectory)
      throws Exception {
    String cluster = "--cluster=" + parentDirectory.resolve("cluster");
    assertThat(startCommand("init", "--shards=64", "--firms=10", cluster).waitFor()).isZero();
    assertThat(startCommand("format", cluster).waitFor()).isZero();

    Process node = startCommand("node", "matching-1", cluster);
    try {
      assertThat(node.waitFor()).isEqualTo(1);
      assertThat(new String(node.getInputStream().readAllBytes(), UTF_8))
          .contains("is too small for the shards of matching-1, which need 576 MiB");
    } finally {
      node.destroyForcibly().waitFor();
    }
  }

  private static Process startCommand(String... arguments) throws Exception {
    return Commands.createProcessBuilder(List.of("-Xmx256m"), List.of(arguments))
        .redirectErrorStream(true)
        .start();
  }
}
