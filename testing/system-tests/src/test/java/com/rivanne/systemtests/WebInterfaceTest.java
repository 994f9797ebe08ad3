package com.rivanne.systemtests;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests of the HTTP API, monitoring and credentials on one shared cluster. */
class WebInterfaceTest {
  private static SplitCluster sharedCluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    sharedCluster = new SplitCluster(directory);
    sharedCluster.startNodes();
  }

  /** A test may have restarted nodes. */
  @BeforeEach
  void waitUntilHealthy() throws IOException, InterruptedException {
    sharedCluster.waitUntilHealthy();
  }

  @AfterAll
  static void stopCluster() {
    sharedCluster.close();
  }

  @Nested
  class HttpApi extends HttpApiCases {
    HttpApi() {
      super(sharedCluster);
    }
  }

  @Nested
  class Monitoring extends MonitoringCases {
    Monitoring() {
      super(sharedCluster);
    }
  }

  @Nested
  class Credentials extends CredentialCases {
    Credentials() {
      super(sharedCluster);
    }
  }
}
