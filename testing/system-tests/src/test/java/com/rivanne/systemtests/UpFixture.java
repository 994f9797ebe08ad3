package com.rivanne.systemtests;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** The base of the tests that create their cluster with {@code up}, as a user does. */
abstract class UpFixture {
  @TempDir Path directory;
  Commands commands;

  // Nodes started by 'up' would outlive an interrupted test run.
  private final Thread shutdownHook = new Thread(() -> commands.runInProcess("down"));

  @BeforeEach
  void setUpCommands() {
    commands = new Commands(directory.resolve("cluster"));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  @AfterEach
  void stopCluster() {
    commands.runInProcess("down");
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  Path writeOrderFile(String rows) throws IOException {
    return writeOrderFile(directory, rows);
  }

  static Path writeOrderFile(Path directory, String rows) throws IOException {
    String header =
        "firm,client_order_id,action,instrument,side,type,time_in_force,price,quantity,"
            + "original_client_order_id\n";
    return Files.writeString(Files.createTempFile(directory, "orders", ".csv"), header + rows);
  }
}
