package com.rivanne.systemtests;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** The base of the test classes that share one {@link SplitCluster}, and audit it at the end. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SplitClusterFixture {
  Path directory;
  SplitCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    cluster = new SplitCluster(directory);
    cluster.startNodes();
    cluster.waitUntilHealthy();
  }

  @AfterAll
  void auditAndStopCluster() {
    try {
      cluster.commands.assertAuditPasses();
    } finally {
      cluster.close();
    }
  }

  CommandOutput runCommand(String command, Object... arguments) {
    return cluster.commands.runInProcess(command, arguments).assertSuccess();
  }
}
