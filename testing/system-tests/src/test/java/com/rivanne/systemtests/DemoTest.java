package com.rivanne.systemtests;

import static com.rivanne.systemtests.Polling.waitForValue;
import static com.rivanne.systemtests.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The demo, and the cleanup of a temporary cluster however its owner ends. */
class DemoTest {
  private static final int NODE_COUNT = 10;

  @TempDir Path temporaryDirectory;
  @TempDir Path outputDirectory;

  private Process demo;
  private List<ProcessHandle> nodes = List.of();

  @BeforeEach
  void startDemo() throws IOException, InterruptedException {
    demo =
        Commands.createProcessBuilder(
                List.of("-Djava.io.tmpdir=" + temporaryDirectory, "-XX:ActiveProcessorCount=2"),
                List.of("demo"))
            .redirectOutput(outputDirectory.resolve("stdout").toFile())
            .redirectError(outputDirectory.resolve("stderr").toFile())
            .start();
    nodes =
        waitForValue(
            "the nodes have started",
            () -> demo.children().toList(),
            children -> children.size() == NODE_COUNT);
  }

  @AfterEach
  void killRemainingProcesses() {
    demo.destroyForcibly();
    nodes.forEach(ProcessHandle::destroyForcibly);
  }

  @Test
  void shouldPassAndCleanUp() throws IOException, InterruptedException {
    assertThat(demo.waitFor()).as(Files.readString(outputDirectory.resolve("stderr"))).isZero();

    assertThat(Files.readString(outputDirectory.resolve("stdout")))
        .contains("killed and restarted matching-", "197 replicas", "PASSED");
    assertCleanedUp();
  }

  /** The JVM handles SIGINT in the same way, but a background job inherits it as ignored. */
  @Test
  void shouldCleanUpOnSigterm() throws InterruptedException {
    demo.destroy();
    demo.waitFor();

    assertCleanedUp();
  }

  @Test
  void shouldLeaveNoProcessAfterSigkill() throws InterruptedException {
    demo.destroyForcibly().waitFor();

    // An exited process that init has not reaped counts as alive, but has no command.
    waitUntil(
        "the nodes have exited",
        () -> nodes.stream().allMatch(node -> node.info().command().isEmpty()));
  }

  private void assertCleanedUp() {
    assertThat(nodes).noneMatch(ProcessHandle::isAlive);
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/rivanne-*");
  }
}
